package io.oneheap.bench.node;

import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;

/**
 * The first message to a node. The reply, an empty line, says that the node has connected.
 *
 * @param index this node's place among {@code peers}, which divide the items among themselves
 */
public record Assignment(WorkloadKind workload, Scale scale, int index, int peers) {}
