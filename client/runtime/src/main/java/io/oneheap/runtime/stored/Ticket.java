package io.oneheap.runtime.stored;

/**
 * A page's place in an {@link Agenda}.
 *
 * @param fromNanos the page's runs that were due before this are over
 * @param atNanos when to look at the page next
 */
public record Ticket(Page page, long fromNanos, long atNanos) {}
