package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.collections.buckets.MapHeader.FIRST_LOG_PAGE;
import static io.oneheap.runtime.collections.buckets.MapHeader.LAST_LOG_PAGE;
import static io.oneheap.runtime.collections.buckets.MapHeader.LOG_LENGTH;

import io.oneheap.node.section.Strand;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lists the buckets to which {@link KeysByHashCode} has added keys, in order, so that a node can
 * {@linkplain HashCheck check} just the new ones. The last page is in the map's header, and the
 * full ones are in the table. Every call needs the map's guard.
 */
record IndexLog(MapHeader header, BucketTable table) {
  static final int PAGE_ENTRIES = 32;

  /** Beyond these, the log is kept only as far back as it is quicker to read than the index. */
  private static final int FEWEST_PAGES = 8;

  /** Counts the entries that have been dropped too. */
  long length() {
    return numberIn(LOG_LENGTH);
  }

  /** Returns the ids of the buckets on a page, or null if it has been dropped. */
  @Nullable List<Long> page(long number) {
    Object text =
        number == (length() - 1) / PAGE_ENTRIES
            ? header.get(LAST_LOG_PAGE)
            : table.get(strand(), nameOf(number));
    return text instanceof String ids
        ? Arrays.stream(ids.split(" ")).map(Long::valueOf).toList()
        : null;
  }

  /** Precedes the addition's own writes, since it may publish. */
  void append(long bucket) {
    long length = length();
    String last = Objects.toString(header.get(LAST_LOG_PAGE), "");
    if (length > 0 && length % PAGE_ENTRIES == 0) {
      long pages = length / PAGE_ENTRIES;
      table.computeIfAbsent(strand(), nameOf(pages - 1), any -> last);
      dropOldPages(pages);
    }
    header.set(LAST_LOG_PAGE, (length % PAGE_ENTRIES == 0 ? "" : last) + bucket + " ");
    header.set(LOG_LENGTH, length + 1);
  }

  /** Drops two for each new one, so the log shrinks when the index has. */
  private void dropOldPages(long pages) {
    long first = numberIn(FIRST_LOG_PAGE);
    if (pages - first > FEWEST_PAGES
        && !header.node().lookUps.isAnyStripeAway()
        && pages - first > table.count(strand()) / PAGE_ENTRIES) {
      table.remove(strand(), nameOf(first));
      table.remove(strand(), nameOf(first + 1));
      header.set(FIRST_LOG_PAGE, first + 2);
    }
  }

  private long numberIn(int slot) {
    return header.get(slot) instanceof Long number ? number : 0;
  }

  private static String nameOf(long page) {
    return "log page " + page;
  }

  private Strand strand() {
    return header.node().strand();
  }
}
