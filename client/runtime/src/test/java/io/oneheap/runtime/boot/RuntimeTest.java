package io.oneheap.runtime.boot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.collections.CollectionHooks;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Rewriter;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.TypeTable;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The runtime with no agent and no server process. The tests call the hooks as woven code would.
 */
class RuntimeTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private static LocalStripe stripe;
  private static Node node;
  private static Heap heap;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    Object changesNothing =
        Proxy.newProxyInstance(
            Rewriter.class.getClassLoader(),
            new Class<?>[] {Rewriter.class},
            (proxy, method, arguments) -> null);
    Boot.install(
        Packages.fromAgentOptions("packages=none"),
        MethodHandles.lookup(),
        (Rewriter) changesNothing);
    stripe = new LocalStripe(directory);
    node = join();
    heap = Boot.start(node);
  }

  private static Node join() {
    return Node.connect(
        new NodeSettings(LocalStripe.ADDRESSES, 16 << 20, LIMIT, LIMIT, "test", Security.LOOPBACK),
        stripe);
  }

  @AfterAll
  static void stop() throws IOException {
    node.close();
    stripe.close();
  }

  private static Map<String, Object> newMap() {
    return CollectionHooks.newHashMap(0);
  }

  @Test
  void programsGetTheHeapOfTheNodeThatWasHandedOver() {
    assertThat(Heap.connect()).isSameAs(heap);
    assertThat(Shared.node()).isSameAs(node);
  }

  @Test
  void aWriteNeedsALockAndThenReachesOtherNodes() {
    Map<String, Object> map = heap.root("written", RuntimeTest::newMap);

    assertThatThrownBy(() -> map.put("seat", "refused")).isInstanceOf(UnlockedWriteException.class);
    assertThat(map).isEmpty();
    heap.atomically(List.of(map), () -> map.put("seat", "12A"));

    Node other = join();
    try {
      var slots = other.read(other.strand(), other.handle(Shared.handleOf(map).id()));
      assertThat(IntStream.range(0, slots.length()).mapToObj(slots::get).toList())
          .containsSequence("seat", "12A");
    } finally {
      other.close();
    }
  }

  @Test
  void aTimedCallThatGivesUpTwiceLeavesItsBlockFitToSave() throws ReflectiveOperationException {
    var constructor = Patience.Ended.class.getDeclaredConstructor();
    constructor.setAccessible(true);
    Patience.Ended inWork = constructor.newInstance();
    Patience.Ended inRelease = constructor.newInstance();
    Runnable release =
        () -> {
          throw inRelease;
        };
    Supplier<Object> work =
        () -> {
          throw inWork;
        };
    Map<String, Object> map = heap.root("gave up", RuntimeTest::newMap);

    heap.atomically(
        List.of(map),
        () -> {
          map.put("seat", "12A");
          assertThatThrownBy(() -> Unwinding.releasing(release, work)).isSameAs(inRelease);
        });

    assertThat(map).containsEntry("seat", "12A");
  }

  @Test
  void aThreadsFloorCoversTheRootThatItHasNamed_andPassesToItsOtherStrands() {
    long stamp = Shared.handleOf(heap.root("floor", RuntimeTest::newMap)).since;

    assertThat(stamp).isPositive();
    assertThat(node.strand().readView().floor()).isGreaterThanOrEqualTo(stamp);
    assertThat(node.newStrand().readView().floor()).isGreaterThanOrEqualTo(stamp);
  }

  @Test
  void aRefusedGraphSharesNothingAndNamesThePath() {
    Map<String, Object> inner = newMap();
    inner.put("when", new StringBuilder());
    Map<String, Object> outer = newMap();
    outer.put("inner", inner);

    assertThatThrownBy(() -> heap.root("refused", () -> outer))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("root \"refused\"[value][value]", "Store a String");
    assertThat(Shared.handleOf(outer)).isNull();
    assertThat(Shared.handleOf(inner)).isNull();
  }

  @Test
  void valuesAreMadeAgainFromTheirParts() {
    for (Object value :
        List.of(
            new BigDecimal("1.50"),
            DayOfWeek.FRIDAY,
            Optional.of(LocalDate.of(2000, 2, 29)),
            Map.of("days", Set.of(DayOfWeek.MONDAY)))) {
      Object made = Shared.decode(asReceived(Shared.encode(value, 0, "a value")));
      assertThat(made).isEqualTo(value);
    }
  }

  /** Returns a slot value without the instances that its sender remembers. */
  private static Object asReceived(Object slotValue) {
    return slotValue instanceof Composite sent
        ? new Composite(sent.type(), sent.parts().stream().map(RuntimeTest::asReceived).toArray())
        : slotValue;
  }

  @Test
  void aFieldKeepsItsSlotAndItsTypeAcrossVersions() {
    TypeTable types = JoinedHeap.get().types();
    Field seat = new Field("seat", "int");
    Field coach = new Field("coach", "char");
    int type = types.register("shop.Ticket", List.of(seat)).type();

    assertThat(types.register("shop.Ticket", List.of(coach, seat)))
        .isEqualTo(new TypeTable.Registration(type, List.of(1, 0)));
    assertThatThrownBy(() -> types.register("shop.Ticket", List.of(new Field("seat", "long"))))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContaining("shop.Ticket.seat");
  }

  /** Otherwise the table's lock would visit every node that first uses a class at one time. */
  @Test
  void aNodeStopsWaitingToAddATypeThatAnotherHasAdded() throws Exception {
    try (Node other = join()) {
      Handle table = other.handle(Ids.TYPE_TABLE);
      Strand reader = other.newStrand();
      other.acquire(reader, table, Mode.READ);
      int unused = 1;
      while (TypeTableFormat.nameSlot(unused) < other.read(reader, table).length()) {
        unused++;
      }
      CompletableFuture<TypeTable.Registration> adding =
          CompletableFuture.supplyAsync(
              () -> JoinedHeap.get().types().register("shop.Voucher", List.of()));
      while (!requireNonNull(table.lock).isRecalled()) {
        Thread.sleep(1);
      }

      // The reader keeps the table's own lock from everyone, so this takes another.
      Strand writer = other.newStrand();
      Handle lock = other.handle(Ids.bucket(Ids.of(77, 0)));
      other.acquire(writer, lock, Mode.WRITE);
      other.set(
          writer, table, TypeTableFormat.fieldsSlot(unused), TypeTableFormat.encode(List.of()));
      other.set(writer, table, TypeTableFormat.nameSlot(unused), "shop.Voucher");
      other.set(writer, table, TypeTableFormat.ownerSlot(unused), other.handle(Ids.TYPES));
      other.release(writer, lock);

      try {
        assertThat(adding.get(LIMIT.toSeconds(), TimeUnit.SECONDS).type()).isEqualTo(unused);
      } finally {
        other.release(reader, table);
      }
    }
  }

  /** A heap may hold these names: the first for any such set, the second in an array's type. */
  @Test
  void storedClassNamesStayAsTheFirstReleaseWroteThem() {
    Set<String> keys = heap.root("keys", CollectionHooks::newKeySet);

    assertThat(Kinds.kindOf(Shared.handleOf(keys).type()).name())
        .isEqualTo("io.oneheap.runtime.collections.ConcurrentKeySet");
    assertThat(newMap().getClass().getName())
        .isEqualTo("io.oneheap.runtime.collections.ShareableHashMap");
  }
}
