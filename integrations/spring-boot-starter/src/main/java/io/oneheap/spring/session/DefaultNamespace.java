package io.oneheap.spring.session;

import io.oneheap.Heap;
import io.oneheap.HeapSetupException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** Keeps two applications that name no namespace from accepting each other's logins. */
final class DefaultNamespace {
  private DefaultNamespace() {}

  /**
   * The first application to start leaves its marks, such as its main class. A later one must have
   * one of them.
   */
  static void claim(Heap heap, String namespace, Collection<String> marks, String setting) {
    if (marks.isEmpty()) {
      return;
    }
    String own = String.join(", ", new TreeSet<>(marks));
    String first = heap.root(Store.prefixOf(namespace) + "/owner", () -> own);
    if (Collections.disjoint(marks, List.of(first.split(", ", -1)))) {
      throw new HeapSetupException(
          ("This application (%s) names no namespace for its web sessions, and another (%s) has"
                  + " the default one. They would accept each other's logins. Set %s to a name of"
                  + " its own, or to \"%s\" if those sessions are its own.")
              .formatted(own, first, setting, namespace));
    }
  }
}
