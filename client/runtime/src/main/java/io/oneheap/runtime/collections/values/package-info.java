/**
 * Immutable collections, read-only views and comparators, which are copied into a slot as values.
 */
@NullMarked
package io.oneheap.runtime.collections.values;

import org.jspecify.annotations.NullMarked;
