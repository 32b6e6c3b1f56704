/**
 * One server of a stripe, with no threads and no I/O. {@link io.oneheap.stripe.core.ServerCore} is
 * the way in.
 *
 * <p>The promise: a node is shown saved state only, a batch takes effect once at most, and a lock
 * passes on only when every batch written under it has a saved result or can never have one.
 */
@NullMarked
package io.oneheap.stripe.core;

import org.jspecify.annotations.NullMarked;
