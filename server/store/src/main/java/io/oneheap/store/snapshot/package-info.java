/** Writes all objects out in chunks while batches go on, and reads them back. */
@NullMarked
package io.oneheap.store.snapshot;

import org.jspecify.annotations.NullMarked;
