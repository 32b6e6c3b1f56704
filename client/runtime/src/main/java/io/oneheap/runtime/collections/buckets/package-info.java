/** Concurrent maps of any size, whose entries are in buckets with locks of their own. */
@NullMarked
package io.oneheap.runtime.collections.buckets;

import org.jspecify.annotations.NullMarked;
