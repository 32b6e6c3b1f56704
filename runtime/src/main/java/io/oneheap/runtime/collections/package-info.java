/** Collections that can be shared. */
@NullMarked
package io.oneheap.runtime.collections;

import org.jspecify.annotations.NullMarked;
