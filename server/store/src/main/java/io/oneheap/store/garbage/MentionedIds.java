package io.oneheap.store.garbage;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.Cells;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** Finds the ids that a batch changes or stores, and checks that none of them is gone. */
public final class MentionedIds {
  private final Cells cells;
  private final Verdict verdict;
  private final LongPredicate elsewhere;

  /** An id that is {@code elsewhere} is taken to exist. */
  public MentionedIds(Cells cells, Verdict verdict, LongPredicate elsewhere) {
    this.elsewhere = elsewhere;
    this.cells = cells;
    this.verdict = verdict;
  }

  /** Reports every id to {@code mentioned}, and those with a creation to {@code created} too. */
  public static void read(Input changes, LongConsumer mentioned, LongConsumer created) {
    Changes.reread(
        changes,
        new Changes.Visitor() {
          private long current;

          @Override
          public void begin(long id) {
            current = id;
            mentioned.accept(id);
          }

          @Override
          public void create(int type, int hash, Input body) {
            created.accept(current);
            Body.skip(body, mentioned);
          }

          @Override
          public void set(int slot, Input value) {
            Values.skip(value, mentioned);
          }

          @Override
          public void splice(int index, int removed, int inserted) {}

          @Override
          public void end() {}
        });
  }

  public boolean areAllThere(Input changes) {
    LongArrayList lacking = new LongArrayList();
    LongArrayList created = new LongArrayList();
    read(changes, id -> noteIfLacking(id, lacking), created::add);
    LongSet made = lacking.isEmpty() ? LongSet.of() : new LongOpenHashSet(created);
    for (int i = 0; i < lacking.size(); i++) {
      long id = lacking.getLong(i);
      if (!made.contains(id) || verdict.condemns(id)) {
        return false;
      }
    }
    return true;
  }

  private void noteIfLacking(long id, LongArrayList lacking) {
    if ((Ids.isMortal(id) && cells.find(id) == null && !elsewhere.test(id))
        || verdict.condemns(id)) {
      lacking.add(id);
    }
  }
}
