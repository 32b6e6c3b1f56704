/** Tables of ids: where each object is, and which buckets each map has. */
@NullMarked
package io.oneheap.store.index;

import org.jspecify.annotations.NullMarked;
