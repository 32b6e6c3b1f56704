/** Judges a history against the promises. It knows nothing of how OneHeap keeps them. */
@NullMarked
package io.oneheap.chaos.check;

import org.jspecify.annotations.NullMarked;
