/** The chaos command: load and faults on real processes, then a verdict on each promise. */
@NullMarked
package io.oneheap.chaos;

import org.jspecify.annotations.NullMarked;
