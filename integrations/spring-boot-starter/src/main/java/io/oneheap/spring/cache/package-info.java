/** Spring's caches, kept in the heap. */
@NullMarked
package io.oneheap.spring.cache;

import org.jspecify.annotations.NullMarked;
