/**
 * Which classes can be shared, and their numbers in the heap. {@link Kinds} decides, by asking the
 * catalogs that it is given. {@link JoinedHeap} holds the node.
 */
@NullMarked
package io.oneheap.runtime.types;

import org.jspecify.annotations.NullMarked;
