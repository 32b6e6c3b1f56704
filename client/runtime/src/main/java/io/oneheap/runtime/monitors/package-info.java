/**
 * {@code synchronized}, {@code wait} and {@code notify} on shared objects, and what happens to a
 * lock when an exception passes. Explicit locks build on the same {@link HeapLock}.
 */
@NullMarked
package io.oneheap.runtime.monitors;

import org.jspecify.annotations.NullMarked;
