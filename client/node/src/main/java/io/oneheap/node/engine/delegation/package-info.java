/** Delegated calls: those that this node's threads make, and those that it serves. */
@NullMarked
package io.oneheap.node.engine.delegation;

import org.jspecify.annotations.NullMarked;
