/** The copies that nodes cache: who has which, and the invalidations and patches that they get. */
@NullMarked
package io.oneheap.stripe.copies;

import org.jspecify.annotations.NullMarked;
