/** The memory off the Java heap, in which each object has one cell. */
@NullMarked
package io.oneheap.store.memory;

import org.jspecify.annotations.NullMarked;
