package io.oneheap.protocol.message;

import java.util.OptionalLong;

/**
 * What an active's clocks read. Nothing in the protocol rests on them.
 *
 * @param startedMillis its wall clock when its process started, which tells processes apart
 * @param uptimeMillis the time since then, by its monotonic clock
 * @param mirrorsLeadMillis how far its two mirrors' date is ahead of its own, if both agree
 */
public record ActiveClock(
    long startedMillis, long uptimeMillis, long wallMillis, OptionalLong mirrorsLeadMillis) {}
