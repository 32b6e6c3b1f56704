/** Puts the runtime together, hands it a node, and gives programs their {@link io.oneheap.Heap}. */
@NullMarked
package io.oneheap.runtime.boot;

import org.jspecify.annotations.NullMarked;
