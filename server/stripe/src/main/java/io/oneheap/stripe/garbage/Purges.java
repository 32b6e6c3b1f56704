package io.oneheap.stripe.garbage;

import io.oneheap.store.garbage.Marking;
import io.oneheap.stripe.member.MemberNode;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Follows, for each operator who waits, the objects that were unreachable when the wait began. The
 * first cycle frees all but those that nodes hold, and each later one narrows those down. None of
 * this is saved, or changes which objects a cycle frees.
 */
public final class Purges {
  /** One operator's wait. It is used only after a drain. */
  public final class Purge implements AutoCloseable {
    /** What nodes have held in every cycle so far. Null until the first has ended. */
    private @Nullable LongSet left;

    /** Those that the present cycle has found again. Null unless that cycle counts. */
    private @Nullable LongSet found;

    private Set<String> holders = Set.of();
    private Set<String> foundHolders = new TreeSet<>();

    private Purge() {}

    /** Returns whether objects have moved, so that it must begin again. */
    public boolean isVoid() {
      return !open.contains(this);
    }

    public boolean isDone() {
      return left != null && left.isEmpty();
    }

    /** Returns the nodes that held any of those objects in the last cycle. */
    public Set<String> holders() {
      return holders;
    }

    @Override
    public void close() {
      open.remove(this);
    }
  }

  private final List<Purge> open = new ArrayList<>();

  Purge add() {
    Purge purge = new Purge();
    open.add(purge);
    return purge;
  }

  void voidAll() {
    open.clear();
  }

  boolean isAnyWaiting() {
    return !open.isEmpty() && !open.stream().allMatch(Purge::isDone);
  }

  /** A cycle counts only if it will free all that it leaves unmarked. */
  void began(Marking marking, boolean counts) {
    if (!open.isEmpty()) { // Even if all are done here, another stripe may need exact marks.
      marking.makeExact(this::held);
    }
    for (Purge purge : open) {
      purge.found = counts ? new LongOpenHashSet() : null;
      purge.foundHolders = new TreeSet<>();
    }
  }

  /** The cycle has marked an object that no root reaches. */
  private void held(long id) {
    for (Purge purge : open) {
      if (purge.found != null && (purge.left == null || purge.left.contains(id))) {
        purge.found.add(id);
      }
    }
  }

  void reported(MemberNode member, LongList unreachable) {
    for (Purge purge : open) {
      if (purge.found != null && unreachable.longStream().anyMatch(purge.found::contains)) {
        purge.foundHolders.add(member.name);
      }
    }
  }

  /** The cycle has freed its garbage. */
  void ended() {
    for (Purge purge : open) {
      if (purge.found != null) {
        purge.left = purge.found;
        purge.holders = purge.foundHolders;
        purge.found = null;
      }
    }
  }
}
