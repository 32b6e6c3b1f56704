/**
 * The node's membership of a stripe: its connections, its lease, and how far the stripe's stream
 * has come.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.link;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
