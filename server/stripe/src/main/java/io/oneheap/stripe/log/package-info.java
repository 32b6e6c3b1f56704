/** The records in a stripe's log, and the active's way to append one and wait for it. */
@NullMarked
package io.oneheap.stripe.log;

import org.jspecify.annotations.NullMarked;
