/** A node's metrics, for Micrometer. */
@NullMarked
package io.oneheap.micrometer;

import org.jspecify.annotations.NullMarked;
