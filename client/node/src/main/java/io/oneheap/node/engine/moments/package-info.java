/** Reads of the heap as it was at one stamp, including the pages of concurrent maps. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.moments;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
