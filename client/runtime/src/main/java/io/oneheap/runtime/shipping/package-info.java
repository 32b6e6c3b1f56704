/**
 * Runs a locked section on the node that has its lock: a hot one by itself, under guards, or a
 * method that is marked {@link io.oneheap.Delegated}.
 */
@NullMarked
package io.oneheap.runtime.shipping;

import org.jspecify.annotations.NullMarked;
