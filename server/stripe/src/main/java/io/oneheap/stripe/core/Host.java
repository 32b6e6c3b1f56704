package io.oneheap.stripe.core;

import io.oneheap.protocol.net.Network;
import io.oneheap.replication.disk.Disk;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * All that a {@link ServerCore} has of the world, whether real or simulated.
 *
 * @param network dials the other servers
 * @param clockNanos a monotonic clock
 * @param calendar the date and time, which may be wrong or jump
 * @param memory gives the store a buffer of so many bytes
 * @param pid the process's id, which only the status shows
 * @param cpuNanos the process's CPU time, which only the status shows
 */
public record Host(
    Disk disk,
    Network network,
    LongSupplier clockNanos,
    InstantSource calendar,
    RandomGenerator random,
    IntFunction<ByteBuffer> memory,
    long pid,
    LongSupplier cpuNanos) {}
