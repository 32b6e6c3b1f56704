/** Reads of the heap as it was at one stamp, including the pages of concurrent maps. */
@NullMarked
package io.oneheap.node.moments;

import org.jspecify.annotations.NullMarked;
