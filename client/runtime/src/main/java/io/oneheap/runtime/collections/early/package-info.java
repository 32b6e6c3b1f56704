/** Guards the views and iterators that a collection hands out before it is shared. */
@NullMarked
package io.oneheap.runtime.collections.early;

import org.jspecify.annotations.NullMarked;
