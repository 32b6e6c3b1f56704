package io.oneheap.systemtests.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import com.larkspur.BookingService;
import com.larkspur.Page;
import com.larkspur.Session;
import io.oneheap.Heap;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Tap;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MovingDataIT {
  private static final int LARGE = 100_000;

  /** Leaves room for the grant, and for pings and renewals that fall in between. */
  private static final int MAX_REFRESH_BYTES = 2_000;

  /** With several stripes a node dials the addresses that they give, and passes the tap. */
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofStripes(1);

  private static Tap tap;
  private static TestNode home;
  private static TestNode away;

  static final class Tables {
    final List<Integer> list = new ArrayList<>();
    final Map<Integer, String> map = new HashMap<>();
    final long[] array = new long[LARGE];

    Tables() {
      IntStream.range(0, LARGE).forEach(list::add);
      IntStream.range(0, LARGE).forEach(key -> map.put(key, "old"));
    }

    static Tables of(Heap heap) {
      return heap.root("tables", Tables::new);
    }

    synchronized String describe() {
      return list.size() + " " + list.get(3) + " " + map.get(5) + " " + map.get(6) + " " + array[7];
    }
  }

  @BeforeAll
  static void startNodes() throws IOException {
    tap = new Tap();
    String tapped = tap.open(CLUSTER.servers().addresses());
    home = CLUSTER.node();
    away =
        CLUSTER.node(
            new NodeSpec(TestCluster.jvm(), "io.oneheap.systemtests,com.larkspur", tapped));
  }

  @AfterAll
  static void closeTap() throws IOException {
    tap.close();
  }

  @Test
  void aSessionMovesToAColdNodeInThreeRoundTrips() {
    home.run(
        heap -> {
          BookingService service = Service.instance(heap);
          service.open(1, new Session());
          service.open(2, new Session());
          IntStream.range(0, 3).forEach(step -> service.advance(1, step, blankPage()));
        });
    // The first session also brings the maps, and the names of the classes and their fields.
    away.run(heap -> Service.instance(heap).advance(2, 1, blankPage()));
    tap.takeQuestions();

    away.run(heap -> Service.instance(heap).advance(1, 1, blankPage()));
    assertThat(tap.takeQuestions()).containsExactly("acquire", "acquire", "batch");
    assertThat(home.<Long>call(heap -> Service.instance(heap).session(1).revision())).isEqualTo(4);
  }

  @Test
  void aChangeToOneElementInAHundredThousandReachesOtherNodesAlone() {
    home.run(Tables::of);
    assertThat(away.<String>call(heap -> Tables.of(heap).describe()))
        .isEqualTo("100000 3 old old 0");
    home.run(
        heap -> {
          Tables tables = Tables.of(heap);
          synchronized (tables) {
            tables.list.add(3, -1);
            tables.map.put(5, "new");
          }
          synchronized (tables) {
            tables.map.remove(6);
            tables.array[7] = -7;
          }
        });

    away.run(
        heap -> {
          long before = heap.statistics().bytesReceived();
          assertThat(Tables.of(heap).describe()).isEqualTo("100001 -1 new null -7");
          assertThat(heap.statistics().bytesReceived() - before).isLessThan(MAX_REFRESH_BYTES);
        });
  }

  /** One service for each node, as an application would have. */
  private static final class Service {
    private static BookingService instance;

    static BookingService instance(Heap heap) {
      instance = instance == null ? new BookingService(heap) : instance;
      return instance;
    }
  }

  private static Page blankPage() {
    return (Page)
        Proxy.newProxyInstance(
            Page.class.getClassLoader(),
            new Class<?>[] {Page.class},
            (page, method, shown) -> null);
  }
}
