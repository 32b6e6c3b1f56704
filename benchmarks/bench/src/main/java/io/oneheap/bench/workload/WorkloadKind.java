package io.oneheap.bench.workload;

import com.larkspur.BookingService;
import com.larkspur.SeatStep;
import com.larkspur.bench.shop.Shop;
import com.larkspur.bench.shop.Storefront;
import io.oneheap.Heap;
import java.util.List;
import java.util.Locale;

/** The workloads, by name. */
public enum WorkloadKind {
  BOOKING(8, 32),
  ROAMING(8, 32),
  DAY(8, 32),
  SHOP(8, 32),
  HOT(8, 25),
  HOLDS(8, 25),
  FANOUT(8, 32),
  /** With one thread, whatever a node receives during a read is for that read. */
  SPILL(2, 1),
  WEB(8, 32);

  private final int defaultNodes;
  private final int defaultThreads;

  WorkloadKind(int defaultNodes, int defaultThreads) {
    this.defaultNodes = defaultNodes;
    this.defaultThreads = defaultThreads;
  }

  public int defaultNodes() {
    return defaultNodes;
  }

  /** Threads per node, unless a run asks for another number. */
  public int defaultThreads() {
    return defaultThreads;
  }

  /** Returns whether the nodes that load the data are replaced by new ones before the run. */
  public boolean startsCold() {
    return this == SPILL;
  }

  /** The JVM options that the workload needs on its nodes. */
  public List<String> nodeOptions(Scale scale) {
    return this == SPILL
        ? List.of("-Doneheap.cache.size=" + Spill.cacheBytes(scale) + "b")
        : List.of();
  }

  public Workload open(Heap heap, Scale scale) {
    SeatStep seatStep = scale.plain() ? SeatStep.PLAIN : SeatStep.DELEGATED;
    if (this == WEB) {
      return open(WebSite.load().start(heap, seatStep), scale);
    } else if (this == SHOP) {
      return shop(new Shop(heap), scale);
    } else if (this == HOLDS) {
      return new Holds(heap);
    }
    BookingService service = new BookingService(heap, seatStep);
    Desk desk = new HeapDesk(service);
    return switch (this) {
      case HOT -> Hot.mixed(service, desk, scale);
      case FANOUT -> new Fanout(service.notice(), desk, scale);
      case SPILL -> new Spill(service, desk, heap::statistics, scale);
      default -> open(desk, scale);
    };
  }

  /** Returns {@code day}'s requests, made to a shop. */
  public static Workload shop(Storefront shop, Scale scale) {
    return new Day(new ShopDesk(shop), scale);
  }

  public Workload open(Desk desk, Scale scale) {
    return switch (this) {
      case BOOKING, WEB -> Booking.atHome(desk, scale);
      case ROAMING -> Booking.roaming(desk, scale);
      case DAY -> new Day(desk, scale);
      case HOT -> new Hot(desk);
      default -> throw new IllegalArgumentException(this + " runs only on OneHeap");
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
