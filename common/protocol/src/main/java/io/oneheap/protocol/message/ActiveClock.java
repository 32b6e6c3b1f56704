package io.oneheap.protocol.message;

/**
 * What an active's clocks read. Nothing in the protocol rests on them.
 *
 * @param startedMillis its wall clock when its process started, which tells processes apart
 * @param uptimeMillis the time since then, by its monotonic clock
 */
public record ActiveClock(long startedMillis, long uptimeMillis, long wallMillis) {}
