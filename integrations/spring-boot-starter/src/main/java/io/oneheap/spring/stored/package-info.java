/**
 * What the session store and the caches keep in the heap. The agent always weaves this package, and
 * the heap knows its classes and fields by name. Not for programs.
 */
@NullMarked
package io.oneheap.spring.stored;

import org.jspecify.annotations.NullMarked;
