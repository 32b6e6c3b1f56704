package io.oneheap.runtime.boot;

import io.oneheap.Heap;

/** What {@link Heap#connect} finds as a service. */
public final class AgentConnector implements Heap.Connector {
  @Override
  public Heap connect() {
    return Boot.connect();
  }
}
