package io.oneheap.agent;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.util.function.Supplier;

/**
 * The one class that the JDK's internals are exported to. The agent loads it with a loader of its
 * own, because an export to the class path would reach the application too.
 */
public final class Insider implements Supplier<Lookup> {
  @Override
  public Lookup get() {
    return MethodHandles.lookup();
  }
}
