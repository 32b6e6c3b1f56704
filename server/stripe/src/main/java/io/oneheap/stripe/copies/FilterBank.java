package io.oneheap.stripe.copies;

import static java.util.Objects.requireNonNull;

import io.oneheap.protocol.RunFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tests a run against many {@link RunFilter}s at once. Filters of one size are laid side by side in
 * groups of 64, so that a number holds the same bit of each. A test then loads two numbers for each
 * group, where it would load one for each filter.
 *
 * <p>It may report more members than their own filters pass, but never fewer.
 */
final class FilterBank<T> {
  /** A group takes 4 MB at most. Larger filters are folded to this size. */
  private static final int MAX_WORDS = 1 << 13;

  private final List<Group> groups = new ArrayList<>();

  void add(T member, RunFilter filter) {
    int words = Math.min(MAX_WORDS, filter.words());
    for (Group group : groups) {
      if (group.words == words && group.taken != -1) {
        group.add(member, filter);
        return;
      }
    }
    groups.add(new Group(words));
    add(member, filter);
  }

  void remove(T member) {
    groups.forEach(group -> group.remove(member));
    groups.removeIf(group -> group.taken == 0);
  }

  /** {@code hash} is a {@link RunFilter#hashOf}. The action must not add or remove a member. */
  void forEachPassing(long hash, Consumer<T> action) {
    for (int i = 0; i < groups.size(); i++) {
      groups.get(i).forEachPassing(hash, action);
    }
  }

  private final class Group {
    final int words;

    /** For each bit of a filter, the places of the members that have it, or have had it. */
    final long[] places;

    final List<@Nullable T> members = new ArrayList<>(Collections.nCopies(Long.SIZE, null));
    long taken;

    Group(int words) {
      this.words = words;
      this.places = new long[words * Long.SIZE];
    }

    void add(T member, RunFilter filter) {
      int place = Long.numberOfTrailingZeros(~taken);
      members.set(place, member);
      taken |= 1L << place;
      for (int word = 0; word < filter.words(); word++) {
        int row = (word & (words - 1)) * Long.SIZE;
        for (long bits = filter.word(word); bits != 0; bits &= bits - 1) {
          places[row + Long.numberOfTrailingZeros(bits)] |= 1L << place;
        }
      }
    }

    void remove(T member) {
      int place = members.indexOf(member);
      if (place >= 0) {
        members.set(place, null);
        taken &= ~(1L << place);
      }
    }

    void forEachPassing(long hash, Consumer<T> action) {
      int row = RunFilter.wordOf(hash, words) * Long.SIZE;
      long passing = taken;
      for (long bits = RunFilter.bitsOf(hash); bits != 0; bits &= bits - 1) {
        passing &= places[row + Long.numberOfTrailingZeros(bits)];
      }
      for (; passing != 0; passing &= passing - 1) {
        action.accept(requireNonNull(members.get(Long.numberOfTrailingZeros(passing))));
      }
    }
  }
}
