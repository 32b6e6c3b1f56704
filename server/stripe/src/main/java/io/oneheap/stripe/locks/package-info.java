/** Grants, the queues for them and their tokens. */
@NullMarked
package io.oneheap.stripe.locks;

import org.jspecify.annotations.NullMarked;
