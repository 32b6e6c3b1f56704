package io.oneheap.node.strand;

import io.oneheap.node.state.Handle;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link Teller}s whose writes one thread must see. Only that thread uses this. */
public final class HeardTellers {
  /** The one that the thread's read is waiting for. */
  public @Nullable Teller awaited;

  private final Set<Teller> tellers = new LinkedHashSet<>(0);
  private final Viewpoint view;

  HeardTellers(Viewpoint view) {
    this.view = view;
  }

  public boolean isEmpty() {
    return tellers.isEmpty();
  }

  /** Returns whether any has a write to one of these values that only this node can see yet. */
  public boolean haveUnsaved(@Nullable Object[] values) {
    for (Object value : values) {
      if (value instanceof Handle handle && all().stream().anyMatch(it -> it.hasUnsaved(handle))) {
        return true;
      }
    }
    return false;
  }

  /** Returns them, less those whose writes the thread's reads show anyway. */
  public Collection<Teller> all() {
    if (!tellers.isEmpty()) {
      long shown = view.isOpen() ? view.stamp : Long.MAX_VALUE;
      tellers.removeIf(teller -> teller.isOverBy(shown));
    }
    return tellers;
  }
}
