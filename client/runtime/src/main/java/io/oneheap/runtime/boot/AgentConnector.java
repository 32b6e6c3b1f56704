package io.oneheap.runtime.boot;

import io.oneheap.Heap;
import io.oneheap.runtime.sharing.Services;

/** What {@link Heap#connect} finds as a service. */
public final class AgentConnector implements Heap.Connector {
  @Override
  public Heap connect() {
    return Boot.connect();
  }

  @Override
  public void shareMonitors(String name, Object service) {
    Services.add(name, service);
  }
}
