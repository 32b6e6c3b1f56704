package io.oneheap.bench.servers;

import java.util.List;

/** The servers of one run, ready to serve. */
public interface Servers {
  /**
   * What one server has used since it started.
   *
   * @param process tells it from the others, and from its own earlier and later processes
   * @param bytesSent 0 if the product does not count them
   */
  record Use(String process, long cpuNanos, long bytesSent) {}

  /** Where nodes reach them, separated by commas. */
  String addresses();

  /** Has an element for each server that answers. */
  List<Use> use();
}
