package io.oneheap.node.engine.core;

import io.oneheap.node.engine.cache.LocalCollector;
import io.oneheap.protocol.net.Network;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * All that a node's core takes from the outside world.
 *
 * @param network must call its listeners as it would call the core: one call at a time
 * @param clock monotonic, in nanoseconds
 * @param wallMillis the time of day, which goes on while the machine is suspended
 */
public record Environment(
    Network network,
    LongSupplier clock,
    LongSupplier wallMillis,
    RandomGenerator random,
    LocalCollector collector) {}
