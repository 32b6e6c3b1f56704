package io.oneheap.runtime.shipping;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The classes of the named packages that have been loaded. They are what a section runs, whatever a
 * listing of the files says. Not for programs.
 */
public final class LoadedClasses {
  private static final List<Map.Entry<String, Long>> ALL = new ArrayList<>();
  private static volatile int count;

  private LoadedClasses() {}

  /** Takes the CRC-32 of the class's file. */
  public static synchronized void note(String internalName, long checksum) {
    ALL.add(Map.entry(internalName, checksum));
    count = ALL.size();
  }

  static int count() {
    return count;
  }

  /** Returns those that were loaded after the first {@code known}. */
  static synchronized List<Map.Entry<String, Long>> since(int known) {
    return List.copyOf(ALL.subList(known, ALL.size()));
  }
}
