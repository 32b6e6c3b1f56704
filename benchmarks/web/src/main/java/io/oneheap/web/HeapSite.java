package io.oneheap.web;

import com.larkspur.SeatStep;
import io.oneheap.Heap;
import io.oneheap.bench.workload.Desk;
import io.oneheap.bench.workload.WebSite;
import java.util.concurrent.ConcurrentHashMap;

/** The site on OneHeap's starter, with its default settings. */
public final class HeapSite implements WebSite {
  @Override
  public Desk start(Heap heap, SeatStep seatStep) {
    return Site.onHeap(new ObjectDesk(heap.root("seatMaps", ConcurrentHashMap::new), seatStep));
  }
}
