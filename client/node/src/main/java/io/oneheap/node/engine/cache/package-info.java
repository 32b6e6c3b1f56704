/** Fetches copies, keeps them in step with the stripe, and evicts them. */
@NullMarked
package io.oneheap.node.engine.cache;

import org.jspecify.annotations.NullMarked;
