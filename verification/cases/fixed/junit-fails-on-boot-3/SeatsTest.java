package check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.oneheap.junit.HeapCluster;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** One test on a cluster, and a launcher for it. */
public class SeatsTest {
  @RegisterExtension final HeapCluster cluster = new HeapCluster("check");

  @Test
  void aSeatIsTaken() {
    int seat =
        cluster.node().call(heap -> heap.root("sold", () -> new AtomicInteger()).incrementAndGet());
    assertEquals(1, seat);
  }

  public static void main(String[] args) {
    SummaryGeneratingListener results = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(SeatsTest.class))
                .build(),
            results);
    results
        .getSummary()
        .getFailures()
        .forEach(failure -> System.out.println(failure.getException()));
    System.out.println("passed " + results.getSummary().getTestsSucceededCount());
    System.exit(0);
  }
}
