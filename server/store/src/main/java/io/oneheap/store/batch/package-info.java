/** Checks a batch, and works out the new body of each object that it changes. */
@NullMarked
package io.oneheap.store.batch;

import org.jspecify.annotations.NullMarked;
