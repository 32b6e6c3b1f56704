package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.ResultCache;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cache outlives releases that change its keys and values. */
class EditedCacheKeysIT extends TwoVersions {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final String KEY =
      "{ record %1$s(%2$s) {} public static Object of(String to) { return new %1$s(%3$s); } }";

  private static Object made(String to) throws ReflectiveOperationException {
    return deployed.getMethod("of", String.class).invoke(null, to);
  }

  @Test
  void anExpiredKeyOfAnotherVersionFailsNoCall() throws Exception {
    deploy(alice, "Fares", KEY.formatted("Route", "String to", "to"));
    deploy(bob, "Fares", KEY.formatted("Route", "String to, int seats", "to, 1"));
    alice.run(
        heap -> {
          Map<Object, Integer> stillborn = heap.cache("fares", Duration.ofNanos(1), 100);
          heap.cache("fares", HOUR, 100); // So sweeps are rare.
          for (int i = 0; i < 20; i++) {
            stillborn.put(made("York " + i), 1);
          }
        });
    bob.run(
        heap -> {
          Map<Object, Integer> cache = heap.cache("fares", HOUR, 100);
          for (int i = 0; i < 20; i++) {
            assertThat(cache.put(made("Leeds " + i), 1)).isNull();
          }
        });
  }

  private static final class Form {
    String to = "York";

    @Override
    public boolean equals(Object other) {
      return other instanceof Form form && to.equals(form.to);
    }

    @Override
    public int hashCode() {
      return to.hashCode();
    }
  }

  @Test
  void aKeyThatWasChangedInPlaceIsSwept() {
    alice.run(
        heap -> {
          Form form = new Form();
          heap.cache("forms", Duration.ofSeconds(2), 100).put(form, 1);
          synchronized (form) {
            form.to = "Leeds";
          }
          Object state = heap.root("oneheap/cache/forms", Object::new);
          Map<?, ?> stored = (Map<?, ?>) state.getClass().getMethod("entries").invoke(state);
          assertThat(Await.within(Duration.ofSeconds(40), stored::isEmpty)).isTrue();
        });
  }

  private static ResultCache results(Heap heap, String name) {
    return ((ResultCache.Source) heap.cache(name, HOUR, 100)).results();
  }

  private static ResultCache.Key key(Object stored) {
    return new ResultCache.Key(stored, "");
  }

  @Test
  void anotherVersionsResultIsAMiss_yetAnEvictionReachesIt() throws Exception {
    deploy(alice, "Trains", KEY.formatted("Route", "String to, int seats", "to, 1"));
    deploy(bob, "Trains", KEY.formatted("Route", "int seats, String to", "1, to"));
    for (int round = 0; round < 3; round++) {
      alice.run(
          heap -> {
            assertThat(results(heap, "trains").get(key(made("York")))).isNull();
            results(heap, "trains").put(key(made("York")), "old");
            assertThat(results(heap, "trains").get(key(made("York")))).isEqualTo("old");
          });
      bob.run(
          heap -> {
            assertThat(results(heap, "trains").get(key(made("Hull")), () -> "new"))
                .isEqualTo("new");
            results(heap, "trains").evict(key(made("York")));
            results(heap, "trains").evict(key(made("York"))); // This finds the map in order.
          });
    }
  }

  @Test
  void soIsAResultOrAKeyWhoseClassIsGone() throws Exception {
    deploy(alice, "Offers", KEY.formatted("Route", "String to", "to"));
    deploy(bob, "Offers", KEY.formatted("Trip", "String to", "to"));
    alice.run(
        heap -> {
          results(heap, "offers").put(key("best"), made("York"));
          results(heap, "offers").put(key(made("York")), "old");
        });
    bob.run(
        heap -> {
          assertThat(results(heap, "offers").get(key("best"), () -> "new")).isEqualTo("new");
          assertThat(results(heap, "offers").get(key(made("York")))).isNull();
        });
  }
}
