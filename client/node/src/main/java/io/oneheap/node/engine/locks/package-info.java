/** The node's grants of shared locks, and how its threads take turns with them. */
@NullMarked
package io.oneheap.node.engine.locks;

import org.jspecify.annotations.NullMarked;
