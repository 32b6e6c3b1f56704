/**
 * Hazelcast and Valkey on the benchmarks' work, each with locks and without, and each with a near
 * cache and without. All keep sessions and seat maps as hand-encoded bytes, acknowledge a change
 * once a second server has it in memory, and save a seat and its cart in two steps.
 */
@NullMarked
package io.oneheap.peers;

import org.jspecify.annotations.NullMarked;
