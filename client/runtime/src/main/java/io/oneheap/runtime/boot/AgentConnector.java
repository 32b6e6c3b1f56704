package io.oneheap.runtime.boot;

import io.oneheap.Heap;
import io.oneheap.runtime.jvm.Installation;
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

  @Override
  public void keepMonitorLocal(Object object) {
    Services.keepLocal(object);
  }

  @Override
  public String firstNameOf(Class<?> type) {
    Installation agent = Installation.get();
    return agent.packages().contain(type) ? agent.renames().ofType(type.getName()) : type.getName();
  }
}
