package io.oneheap.chaos.history;

import java.time.Duration;
import java.util.List;

/**
 * All that the checker knows of a run.
 *
 * @param calls each thread's in order
 * @param timeout the nodes' {@code oneheap.timeout}
 */
public record History(
    List<Call> calls, List<Fault> faults, FinalHeap heap, Layout layout, Duration timeout) {}
