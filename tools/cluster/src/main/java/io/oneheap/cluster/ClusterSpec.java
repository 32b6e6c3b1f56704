package io.oneheap.cluster;

import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How to run a {@link LocalCluster}. What is null comes from the cluster's directory, or for a new
 * one is one stripe of three servers on free ports.
 *
 * @param stripes how many stripes share the heap
 * @param size the number of servers in each: 3, or 1 for development
 * @param port the first server's port; the others follow it
 * @param detached whether the servers go on after this JVM ends
 * @param tls whether a new cluster gets credentials; an old one must have them
 * @param advertised where nodes and peers reach each server, if through proxies
 * @param arguments more of the server's command line, by its {@link LocalServer#index}
 */
public record ClusterSpec(
    Jvm jvm,
    @Nullable Integer stripes,
    @Nullable Integer size,
    @Nullable Integer port,
    boolean detached,
    boolean tls,
    @Nullable List<Address> advertised,
    IntFunction<List<String>> arguments) {

  /** Servers on this JDK that end with this JVM. */
  public static ClusterSpec defaults() {
    return new ClusterSpec(Jvm.current(), null, null, null, false, false, null, index -> List.of());
  }

  public ClusterSpec withJvm(Jvm newJvm) {
    return new ClusterSpec(newJvm, stripes, size, port, detached, tls, advertised, arguments);
  }

  public ClusterSpec withStripes(@Nullable Integer count) {
    return new ClusterSpec(jvm, count, size, port, detached, tls, advertised, arguments);
  }

  public ClusterSpec withSize(@Nullable Integer newSize) {
    return new ClusterSpec(jvm, stripes, newSize, port, detached, tls, advertised, arguments);
  }

  public ClusterSpec withPort(@Nullable Integer newPort) {
    return new ClusterSpec(jvm, stripes, size, newPort, detached, tls, advertised, arguments);
  }

  public ClusterSpec detach() {
    return new ClusterSpec(jvm, stripes, size, port, true, tls, advertised, arguments);
  }

  public ClusterSpec withTls(boolean newTls) {
    return new ClusterSpec(jvm, stripes, size, port, detached, newTls, advertised, arguments);
  }

  public ClusterSpec withAdvertised(List<Address> addresses) {
    return new ClusterSpec(
        jvm, stripes, size, port, detached, tls, List.copyOf(addresses), arguments);
  }

  public ClusterSpec withArguments(IntFunction<List<String>> byIndex) {
    return new ClusterSpec(jvm, stripes, size, port, detached, tls, advertised, byIndex);
  }
}
