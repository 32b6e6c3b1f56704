package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which strings keep an identity of their own in the heap. */
class NewStringsIT extends TwoNodes {
  @Test
  @ExpectedToFail(
      value = "value-has-no-identity: only the text is stored",
      withExceptions = AssertionError.class)
  void aStringThatWasWorkedOutIsNotTheLiteral() {
    share(() -> new Box("OP".concat("EN")))
        .on(bob, box -> assertThat(box.value).isNotSameAs("OPEN"));
  }

  record Codes(
      String first,
      String again,
      String twin,
      Map<String, Integer> keys,
      AtomicReference<String> cell) {
    Codes(String code) {
      this(
          code,
          code,
          new String(code),
          new ConcurrentHashMap<>(Map.of(code, 1)),
          new AtomicReference<>(code));
    }
  }

  @Test
  void stringsThatWereMadeWithNewKeepTheirIdentity_andAreFoundByTheirText() {
    share(() -> new Codes(new String("7C")))
        .on(
            bob,
            codes -> {
              assertThat(codes.first).isEqualTo("7C").isSameAs(codes.again).isNotSameAs(codes.twin);
              assertThat(codes.keys.merge("7C", 1, Integer::sum)).isEqualTo(2);
              assertThat(codes.keys.merge(codes.twin, 1, Integer::sum)).isEqualTo(3);
              assertThat(codes.keys.remove(new String("7C"))).isEqualTo(3);
              assertThat(codes.cell.compareAndSet(codes.twin, "twin")).isFalse();
              assertThat(codes.cell.compareAndSet(codes.first, "first")).isTrue();
            });
  }

  @Test
  void suchAStringsMonitorGuardsAllNodes() {
    Root<Box> root = share(() -> new Box(new String("lock")));
    Stream.of(alice, bob)
        .map(node -> node.start(heap -> raise(100, heap.root(root.name(), Box::new))))
        .toList()
        .forEach(pending -> pending.get());
    root.on(bob, box -> assertThat(raise(1, box)).isEqualTo(201));
  }

  private static int raise(int times, Box box) {
    Object lock = box.value;
    int last = 0;
    for (int i = 0; i < times; i++) {
      synchronized (lock) {
        last = ++box.count;
      }
    }
    return last;
  }

  @Test
  void aCacheFindsSuchAKeyByItsText() {
    alice.run(
        heap ->
            heap.cache("codes", Duration.ofHours(1), 9).put(new String("7C"), new String("Ann")));
    bob.run(
        heap ->
            assertThat(heap.cache("codes", Duration.ofHours(1), 9).remove("7C", "Ann")).isTrue());
  }
}
