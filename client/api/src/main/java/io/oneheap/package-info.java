/** What programs call and catch. Start at {@link io.oneheap.Heap}. */
@NullMarked
package io.oneheap;

import org.jspecify.annotations.NullMarked;
