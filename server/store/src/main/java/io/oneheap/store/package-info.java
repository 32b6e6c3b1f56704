/**
 * A stripe's objects, off the Java heap. Two stores that hold the same objects give the same result
 * for a batch, however each came to hold them. One thread owns a store.
 */
@NullMarked
package io.oneheap.store;

import org.jspecify.annotations.NullMarked;
