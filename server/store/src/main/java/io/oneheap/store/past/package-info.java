/** Recent earlier versions of objects, for reads at a moment. */
@NullMarked
package io.oneheap.store.past;

import org.jspecify.annotations.NullMarked;
