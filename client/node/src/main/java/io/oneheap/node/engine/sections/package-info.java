/**
 * What a thread does between its first lock and its last release: takes locks, reads, writes and
 * publishes.
 */
@NullMarked
package io.oneheap.node.engine.sections;

import org.jspecify.annotations.NullMarked;
