/**
 * The cache that all nodes share: a concurrent map whose entries carry their times. Each read
 * checks those, so sweeping only frees room, and no answer rests on it.
 */
@NullMarked
package io.oneheap.runtime.cache;

import org.jspecify.annotations.NullMarked;
