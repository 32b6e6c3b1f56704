/** Delegated calls: those that this node's threads make, and those that it serves. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.delegation;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
