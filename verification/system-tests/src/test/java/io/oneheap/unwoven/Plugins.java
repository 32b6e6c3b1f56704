package io.oneheap.unwoven;

import io.oneheap.systemtests.shipping.Detours;

/** A library that uses the program's classes. */
public final class Plugins {
  private static String configured;

  private Plugins() {}

  public static Object make() {
    return new Detours.ByLibrary();
  }

  /** Has an initialiser of the library's own load the class, as a logger's does. */
  public static Object configure(String className) {
    configured = className;
    return Configuration.PLUGIN;
  }

  private static final class Configuration {
    static final Class<?> PLUGIN = load();

    private static Class<?> load() {
      try {
        return Class.forName(configured);
      } catch (ClassNotFoundException e) {
        throw new IllegalArgumentException(e);
      }
    }
  }
}
