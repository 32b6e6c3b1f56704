package io.oneheap.replication.base;

/**
 * A reading of one server's monotonic clock, which runs on while its process restarts.
 *
 * @param boot the same for all of that server's readings, until its machine reboots
 */
public record Uptime(long boot, long millis) {}
