/** Concurrent maps of any size, whose entries are in buckets with locks of their own. */
@NullMarked
@OutOfLine
package io.oneheap.runtime.collections.buckets;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
