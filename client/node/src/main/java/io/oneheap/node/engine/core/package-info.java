/** Puts the features together as one state machine, with no threads or I/O. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.core;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
