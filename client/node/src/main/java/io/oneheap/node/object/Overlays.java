package io.oneheap.node.object;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's unacknowledged edits of one object, oldest first. Only dependents see them. */
public final class Overlays {
  private final List<Overlay> chain = new ArrayList<>(2);

  private record Overlay(Batch batch, Edit edit) {}

  public void add(Batch batch, Edit edit) {
    chain.add(new Overlay(batch, edit));
  }

  /** It is the oldest, unless another stripe has refused it. */
  public Edit remove(Batch batch) {
    return chain.remove(indexOf(batch)).edit();
  }

  public Edit of(Batch batch) {
    return chain.get(indexOf(batch)).edit();
  }

  private int indexOf(Batch batch) {
    int index = 0;
    while (chain.get(index).batch() != batch) {
      index++;
    }
    return index;
  }

  public Batch newest() {
    return chain.get(chain.size() - 1).batch();
  }

  public int size() {
    return chain.size();
  }

  /** Returns a change to a slot, or to any, that is not {@code seen} and may yet be saved. */
  public @Nullable Change unseen(int slot, Predicate<Change> seen) {
    for (Overlay overlay : chain) {
      if (overlay.batch().failure() == null && overlay.edit().changes(slot)) {
        Change change = new Change(Long.MAX_VALUE, overlay.batch());
        if (!seen.test(change)) {
          return change;
        }
      }
    }
    return null;
  }

  /** Returns a visible batch that has no result yet, and whose edit passes a test. */
  public @Nullable Batch find(Dependencies visible, Predicate<Edit> test) {
    for (Overlay overlay : chain) {
      if (!overlay.batch().isSettled()
          && test.test(overlay.edit())
          && visible.contains(overlay.batch())) {
        return overlay.batch();
      }
    }
    return null;
  }

  /** Returns the last batch of another thread that changes a slot and has no result yet. */
  public @Nullable Batch newestHidden(int slot, Dependencies visible) {
    for (int i = chain.size() - 1; i >= 0; i--) {
      Batch batch = chain.get(i).batch();
      if (chain.get(i).edit().changes(slot)) {
        return batch.isRun || batch.isSettled() || visible.contains(batch) ? null : batch;
      }
    }
    return null;
  }

  public boolean isEmpty() {
    return chain.isEmpty();
  }

  /** Each edit remembers its last result, so this is cheap while the chain's base stays put. */
  public Slots over(Slots copy, Dependencies visible) {
    Slots version = copy;
    int from = 0;
    for (Overlay overlay : chain) {
      from = visible.skipTo(overlay.batch(), from);
      if (visible.isAt(from, overlay.batch())) {
        version = overlay.edit().over(version);
      }
    }
    return version;
  }
}
