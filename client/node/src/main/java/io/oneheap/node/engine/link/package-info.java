/**
 * The node's membership of a stripe: its connections, its lease, and how far the stripe's stream
 * has come.
 */
@NullMarked
package io.oneheap.node.engine.link;

import org.jspecify.annotations.NullMarked;
