package io.oneheap.bench.workload;

import com.larkspur.SeatStep;
import io.oneheap.Heap;
import java.util.ServiceLoader;

/** The booking job as a web application on OneHeap. The web module provides it, if it is built. */
public interface WebSite {
  static WebSite load() {
    return ServiceLoader.load(WebSite.class)
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("Build benchmarks/web on this machine first."));
  }

  /** Starts the application in this JVM, and returns a desk that calls it over HTTP. */
  Desk start(Heap heap, SeatStep seatStep);
}
