/** Batches: how the active logs them, and the saved state that every server builds from the log. */
@NullMarked
package io.oneheap.stripe.commit;

import org.jspecify.annotations.NullMarked;
