/** Tells the stripe which objects this node could still use, and lets go of the rest. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.garbage;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
