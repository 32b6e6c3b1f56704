package io.oneheap.chaos.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The end of a ledger: the ids of the calls that changed it, in pages so that none grows large. */
final class Page {
  private static final int IDS = 32;

  private final @Nullable Page previous;
  private final List<Long> ids = new ArrayList<>();

  Page(@Nullable Page previous, long id) {
    this.previous = previous;
    ids.add(id);
  }

  private Page(Page original) {
    previous = original.previous;
    ids.addAll(original.ids);
  }

  /** Appends in place if there is room, and returns the ledger's new end. */
  Page append(long id) {
    if (ids.size() >= IDS) {
      return new Page(this, id);
    }
    ids.add(id);
    return this;
  }

  Page copy() {
    return new Page(this);
  }

  long last() {
    return ids.get(ids.size() - 1);
  }

  /** The whole ledger, without the id that it began with. */
  List<Long> ledger() {
    Deque<Page> pages = new ArrayDeque<>();
    for (Page page = this; page != null; page = page.previous) {
      pages.addFirst(page);
    }
    List<Long> all = new ArrayList<>();
    for (Page page : pages) {
      all.addAll(page.ids);
    }
    return all.subList(1, all.size());
  }
}
