package io.oneheap.protocol.message;

/**
 * What an active's clocks read. Nothing in the protocol rests on them.
 *
 * @param timeline names the stripe's count of elapsed time. Only readings of one can be compared
 */
public record ActiveClock(long timeline, long elapsedMillis, long wallMillis) {}
