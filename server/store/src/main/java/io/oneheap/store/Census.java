package io.oneheap.store;

import io.oneheap.protocol.Output;
import io.oneheap.protocol.operator.Outline;
import io.oneheap.protocol.operator.Reply.MapBucket;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers an operator who is counting the heap. Each answer is small, and nothing is kept between
 * two, so the count holds up no batch and can be abandoned at any point.
 */
public final class Census {
  private static final int PAGE_BUCKETS = 1024;
  private static final int PAGE_BYTES = 64 << 10;

  private final ObjectStore store;
  private final Cells cells;
  private final MapIndex maps;

  Census(ObjectStore store, Cells cells, MapIndex maps) {
    this.store = store;
    this.cells = cells;
    this.maps = maps;
  }

  /** Returns the next buckets of all maps, in order. There are none only at the end. */
  public List<MapBucket> bucketsAfter(MapBucket last) {
    List<MapBucket> page = new ArrayList<>();
    for (long map = last.map();
        map != Long.MAX_VALUE && page.size() < PAGE_BUCKETS;
        map = maps.next(map)) {
      long after = map == last.map() ? last.bucket() : 0;
      for (long bucket : maps.buckets(map, after, PAGE_BUCKETS - page.size())) {
        page.add(new MapBucket(map, bucket));
      }
    }
    return page;
  }

  /** Writes each object's {@link Outline} in turn, and stops after the one that fills a page. */
  public void outline(long[] ids, Output out) {
    Output body = new Output();
    cells.withHeadersWarm(
        ids,
        id -> {
          if (out.size() < PAGE_BYTES) {
            outline(id, body).write(out);
          }
        });
  }

  private Outline outline(long id, Output body) {
    Cell cell = store.shown(id);
    body.clear();
    if (cell == null) {
      return new Outline(0, 0, body.toInput());
    } else if (!cell.isLeaf() && cell.holdsValues()) {
      cell.copy(0, cell.size(), body);
    }
    return new Outline(cell.type(), Cells.costBytes(cell.size()), body.toInput());
  }
}
