/** Marks the live objects, and keeps the saved verdict on the others. */
@NullMarked
package io.oneheap.store.garbage;

import org.jspecify.annotations.NullMarked;
