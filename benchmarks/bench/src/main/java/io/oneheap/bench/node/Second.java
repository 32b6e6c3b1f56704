package io.oneheap.bench.node;

import io.oneheap.bench.workload.RequestClass;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The requests that ended on one node in one second of a run.
 *
 * @param index counted from 0; the run's length stands for all the time after it
 * @param servedMicros the latencies of the requests that returned
 * @param failedMicros the latencies of those that threw
 * @param staleMicros how old the unlocked reads were whose age a workload measures
 * @param exceptions how many threw, by the exception's class
 * @param unserved how many were due and never returned or threw; known only at the end
 */
public record Second(
    int index,
    Map<RequestClass, Histogram> servedMicros,
    Histogram failedMicros,
    Histogram staleMicros,
    Map<String, Long> exceptions,
    long unserved,
    Usage usage,
    List<Pauses.Pause> pauses) {}
