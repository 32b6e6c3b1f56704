package io.oneheap.systemtests.harness;

/** Makes monitors that stay on their node. A plain object in a static field would not. */
public final class LocalMonitors {
  private LocalMonitors() {}

  public static Object create() {
    return new StringBuilder();
  }
}
