/**
 * What a thread does between its first lock and its last release: takes locks, reads, writes and
 * publishes.
 */
@NullMarked
package io.oneheap.node.sections;

import org.jspecify.annotations.NullMarked;
