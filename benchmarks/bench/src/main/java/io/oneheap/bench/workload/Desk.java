package io.oneheap.bench.workload;

import com.larkspur.Page;
import com.larkspur.Session;
import java.util.function.IntConsumer;

/** A {@link BookingDesk} whose sessions are Larkspur's {@link Session}. */
public interface Desk extends BookingDesk {
  void open(int id, Session session);

  /** Returns what blocks a free seat of this train, given its number, or frees a blocked one. */
  IntConsumer blocker(int train);

  @Override
  default void create(int id, long seed) {
    open(id, RandomSessions.create(seed, id));
  }

  @Override
  default void showAsCreated(int id, long seed, Page page) {
    RandomSessions.create(seed, id).show(page);
  }
}
