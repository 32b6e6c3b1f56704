package io.oneheap.bench.node;

import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.WorkloadKind;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The first message to a node. The reply, an empty line, says that the node has connected.
 *
 * @param peer the name of the other product, or null for OneHeap
 * @param index this node's place among {@code count}, which divide the items among themselves
 */
public record Assignment(
    WorkloadKind workload,
    Scale scale,
    @Nullable String peer,
    String servers,
    Role role,
    int index,
    int count) {

  /** What a node is for, which names its files. */
  public enum Role {
    LOADER,
    NODE,
    AUDITOR;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
