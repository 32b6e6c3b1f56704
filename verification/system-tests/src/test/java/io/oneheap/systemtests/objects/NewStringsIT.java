package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A string that is copied with {@code new} keeps its identity, and is otherwise as any other. */
@SuppressWarnings("ReferenceEquality")
class NewStringsIT extends MoreFields {
  @Test
  void itIsItselfAndNoOther() {
    share(
            () -> {
              String first = new String("seat");
              return new String[] {first, first, new String("seat"), "seat", new String()};
            })
        .on(
            bob,
            all -> {
              assertThat(all[0]).isSameAs(all[1]).isEqualTo("seat").isNotSameAs("seat");
              assertThat(all[2]).isNotSameAs(all[0]).isNotSameAs(all[3]);
              assertThat(all[4]).isEmpty();
              assertThat(all[4] == "").isFalse();
            });
  }

  @Test
  @ExpectedToFail(
      value = "value-has-no-identity: of a string that is worked out, only the text is stored",
      withExceptions = AssertionError.class)
  void soIsOneThatWasWorkedOut() {
    share(() -> new Box("open".toUpperCase(Locale.ROOT)))
        .on(bob, box -> assertThat(box.value).isNotSameAs("OPEN"));
  }

  static class Claim {
    final String token = new String(UUID.randomUUID().toString());
    final AtomicReference<String> owner = new AtomicReference<>(token);
  }

  @Test
  void itKeepsItsIdentityOnANodeThatInternsItAndStoresItAgain() {
    Root<Claim> root = share(Claim::new);
    root.on(
        bob,
        claim -> {
          assertThat(claim.owner.compareAndSet(claim.token.intern(), "other")).isFalse();
          claim.owner.set(claim.token);
        });
    root.on(alice, claim -> assertThat(claim.owner.compareAndSet(claim.token, "free")).isTrue());
    root.on(carol, claim -> assertThat(claim.owner.compareAndSet("free", claim.token)).isTrue());
  }

  static class Till {
    final String lock = new String("till");
    int sold;
  }

  @Test
  void itsMonitorIsOneLockForAllNodes() {
    Root<Till> root = share(Till::new);
    Use<Till> sell =
        till -> {
          for (int sale = 0; sale < 100; sale++) {
            synchronized (till.lock) {
              till.sold++;
            }
          }
        };
    CompletableFuture<?> other = CompletableFuture.runAsync(() -> root.on(alice, sell));
    root.on(bob, sell);
    other.join();
    root.locked(carol, till -> assertThat(till.sold).isEqualTo(200));
  }

  @Test
  void twoEqualOnesAreTwoLocks() {
    share(Till::new)
        .on(
            bob,
            stored -> {
              for (Till till : List.of(stored, new Till())) {
                synchronized (till.lock) {
                  Till other = new Till();
                  CompletableFuture.runAsync(
                          () -> {
                            synchronized (other.lock) {
                              other.sold++;
                            }
                          })
                      .get(30, TimeUnit.SECONDS);
                  assertThat(other.sold).isOne();
                }
              }
            });
  }

  @Test
  void oneThatWasInternedFirstIsTheLiteral() {
    share(() -> new Box(new String(UUID.randomUUID().toString()).intern()))
        .on(bob, box -> assertThat(box.value).isSameAs(("" + box.value + "").intern()));
  }

  @Test
  void anEqualStringFindsItAsAKeyOrAnElement() {
    Root<List<Map<String, Integer>>> maps =
        share(
            () ->
                List.of(
                    new HashMap<>(),
                    new TreeMap<>(),
                    new ConcurrentHashMap<>(),
                    new ConcurrentSkipListMap<>()));
    for (var node : List.of(alice, bob)) {
      maps.on(
          node,
          all -> {
            for (Map<String, Integer> map : all) {
              synchronized (map) {
                map.merge(new String("a"), 1, Integer::sum);
                map.merge("a", 1, Integer::sum);
                map.merge("b", 1, Integer::sum);
                map.merge(new String("b"), 1, Integer::sum);
              }
            }
          });
    }
    maps.on(
        carol,
        all -> assertThat(all).allSatisfy(it -> assertThat(it).isEqualTo(Map.of("a", 4, "b", 4))));
    share(() -> List.of(new String("a"), "b"))
        .on(
            bob,
            texts -> {
              var list = Heap.connect().root(new String("list"), () -> new ArrayList<>(texts));
              var queue = Heap.connect().root("queue", () -> new LinkedBlockingQueue<>(texts));
              assertThat(Heap.connect().<Object>root("list", Object::new)).isSameAs(list);
              assertThat(list.indexOf("a") + list.indexOf(new String("b"))).isOne();
              assertThat(queue.remove("a")).isTrue();
              assertThat(Set.copyOf(list)).containsOnly("a", "b");
            });
  }

  @Test
  void theInitializerOfANewFieldGivesAllNodesOne() throws Exception {
    release("Coded", "{ public String code = new String(\"none\"); }");
    Root<Box> root = madeBy(alice);
    Root<Box> copy = share(Box::new);
    root.on(
        bob,
        box -> {
          Object code = read(box, "code");
          Box other = Heap.connect().root(copy.name(), Box::new);
          synchronized (other) {
            other.value = code;
          }
        });
    root.on(
        carol,
        box -> {
          Box other = Heap.connect().root(copy.name(), Box::new);
          assertThat(read(box, "code")).isSameAs(other.value);
        });
  }
}
