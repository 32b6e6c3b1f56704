package io.oneheap.bench.workload;

import com.larkspur.BookingService;
import io.oneheap.Heap;
import java.util.Locale;

/** The workloads, by name. */
public enum WorkloadKind {
  BOOKING(32),
  HOT(25);

  private final int defaultThreads;

  WorkloadKind(int defaultThreads) {
    this.defaultThreads = defaultThreads;
  }

  /** Threads per node, unless a run asks for another number. */
  public int defaultThreads() {
    return defaultThreads;
  }

  public Workload open(Heap heap, Scale scale) {
    BookingService service = new BookingService(heap);
    return switch (this) {
      case BOOKING -> new Booking(service, scale);
      case HOT -> new Hot(service);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
