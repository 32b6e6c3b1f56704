/** Puts the features together as one state machine, with no threads or I/O. */
@NullMarked
package io.oneheap.node.engine.core;

import org.jspecify.annotations.NullMarked;
