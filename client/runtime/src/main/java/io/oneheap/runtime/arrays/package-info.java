/** Shared arrays: their elements, and their passage to code that is not woven. */
@NullMarked
package io.oneheap.runtime.arrays;

import org.jspecify.annotations.NullMarked;
