/** The node's grants of shared locks, and how its threads take turns with them. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.locks;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
