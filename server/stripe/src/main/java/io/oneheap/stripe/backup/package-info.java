/** Turns a backup's snapshots into those of a new heap, with any number of stripes. */
@NullMarked
package io.oneheap.stripe.backup;

import org.jspecify.annotations.NullMarked;
