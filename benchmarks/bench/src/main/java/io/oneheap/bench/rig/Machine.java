package io.oneheap.bench.rig;

import io.oneheap.cluster.Jvm;
import java.nio.file.Path;

/**
 * How processes run on this machine.
 *
 * @param parent where the run makes its directory
 * @param keep whether that directory stays afterwards
 */
public record Machine(Jvm servers, Jvm nodes, Path parent, boolean keep) {}
