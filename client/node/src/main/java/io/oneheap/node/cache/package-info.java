/** Fetches copies, keeps them in step with the stripe, and evicts them. */
@NullMarked
package io.oneheap.node.cache;

import org.jspecify.annotations.NullMarked;
