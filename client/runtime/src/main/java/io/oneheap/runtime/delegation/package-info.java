/** Runs a {@link io.oneheap.Delegated} method on the node that has its lock. */
@NullMarked
package io.oneheap.runtime.delegation;

import org.jspecify.annotations.NullMarked;
