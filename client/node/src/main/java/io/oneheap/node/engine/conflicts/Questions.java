package io.oneheap.node.engine.conflicts;

import io.oneheap.protocol.LockLists;
import io.oneheap.protocol.Premises.Unseen;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one batch asks its stripes about unseen changes. It keeps each question and lock once. */
public final class Questions extends AbstractCollection<Unseen> {
  private Set<Unseen> asked = Set.of();
  private @Nullable LockLists locks;

  @Override
  public boolean add(Unseen change) {
    if (locks == null) { // Most batches ask nothing.
      asked = new LinkedHashSet<>();
      locks = new LockLists();
    }
    return asked.add(
        new Unseen(change.id(), change.slot(), change.afterStamp(), locks.share(change.locks())));
  }

  @Override
  public void clear() {
    asked = Set.of();
    locks = null;
  }

  @Override
  public Iterator<Unseen> iterator() {
    return asked.iterator();
  }

  @Override
  public int size() {
    return asked.size();
  }
}
