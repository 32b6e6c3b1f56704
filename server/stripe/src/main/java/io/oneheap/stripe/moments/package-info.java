/** Reads of the heap as it was at an earlier stamp. */
@NullMarked
package io.oneheap.stripe.moments;

import org.jspecify.annotations.NullMarked;
