package io.oneheap.runtime.boot;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;

/** Fetches a graph's first objects and makes their instances, as a first request would. */
final class Preloading {
  private static final int MOST_OBJECTS = 64;

  private Preloading() {}

  static void from(Object shared) {
    List<Handle> found = new ArrayList<>(List.of(requireNonNull(Shared.handleOf(shared))));
    for (int next = 0; next < Math.min(found.size(), MOST_OBJECTS); next++) {
      Slots version = Shared.read(found.get(next));
      if (version.length() <= MOST_OBJECTS) {
        version.forEachReferring(Shared::load);
        version.references().stream().filter(each -> !found.contains(each)).forEach(found::add);
      }
    }
  }
}
