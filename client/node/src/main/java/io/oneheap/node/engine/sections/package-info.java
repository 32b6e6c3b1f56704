/**
 * What a thread does between its first lock and its last release: takes locks, reads, writes and
 * publishes.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.sections;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
