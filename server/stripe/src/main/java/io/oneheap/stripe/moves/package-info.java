/** Moves partitions from one stripe to another while both serve. */
@NullMarked
package io.oneheap.stripe.moves;

import org.jspecify.annotations.NullMarked;
