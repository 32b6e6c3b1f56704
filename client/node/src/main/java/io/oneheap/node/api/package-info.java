/** The blocking calls that the runtime makes for a thread of the program. */
@NullMarked
@OutOfLine
package io.oneheap.node.api;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
