/** Reads of the heap as it was at one stamp, including the pages of concurrent maps. */
@NullMarked
package io.oneheap.node.engine.moments;

import org.jspecify.annotations.NullMarked;
