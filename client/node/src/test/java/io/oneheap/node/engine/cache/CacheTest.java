package io.oneheap.node.engine.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.garbage.JvmCollector;
import io.oneheap.node.object.FieldSlots;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.Standing;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CacheTest {
  private static final long CAPACITY = 1_000L * Handle.WEIGHT_BYTES;

  private final Cache cache = new Cache(CAPACITY, new JvmCollector());

  @Test
  void aScanTenTimesTheCacheLeavesTheHotSetInPlace() {
    for (int round = 0; round < 3; round++) {
      LongStream.rangeClosed(1, 520).forEach(this::use);
    }
    for (long id = 1_000; id < 11_000; id++) {
      use(id);
      use(id); // The reads that follow a load are no sign of reuse.
      assertThat(cache.bytes()).isLessThanOrEqualTo(CAPACITY);
    }
    assertThat(LongStream.rangeClosed(1, 500)).allMatch(id -> cache.peek(id) != null);
  }

  @Test
  void usesThatThreadsNoteWithNoLockKeepTheHotSetInPlace() {
    List<Handle> hot = LongStream.rangeClosed(1, 300).mapToObj(cache::handle).toList();
    for (long id = 1_000; id < 11_000; id++) {
      if (id % 50 == 0) {
        hot.parallelStream().forEach(cache.noted::note);
      }
      for (int uses = 0; uses < 3; uses++) {
        use(id - 30 * uses);
      }
    }
    assertThat(hot).allMatch(Handle::isCached);
  }

  @Test
  void aUseThatIsNotedAsItsHandleIsEvictedDoesNotBringItBack() {
    Handle handle = cache.handle(1);
    cache.noted.note(handle);
    cache.pass().advance(10, any -> true);
    cache.trim(any -> true);

    assertThat(handle.isCached()).isFalse();
    assertThat(cache.bytes()).isZero();
  }

  @Test
  void aNewHotSetDisplacesAnOldOne() {
    for (int round = 0; round < 3; round++) {
      LongStream.rangeClosed(1, 800).forEach(this::use);
    }
    for (int round = 0; round < 20; round++) {
      LongStream.rangeClosed(2_001, 2_700).forEach(this::use);
    }
    assertThat(LongStream.rangeClosed(2_001, 2_700)).allMatch(id -> cache.peek(id) != null);
  }

  @Test
  void evictionKeepsIdentityAndSparesWhatIsPinned() {
    Handle pinned = cache.handle(1);
    pinned.pins++;
    Handle idle = cache.handle(2);
    for (long id = 10; id < 10_000; id++) {
      for (int uses = 0; uses < 3; uses++) {
        use(id);
        cache.tick();
        cache.tick();
      }
    }

    assertThat(pinned.isCached()).isTrue();
    assertThat(idle.isCached()).isFalse();
    assertThat(cache.handle(2)).isSameAs(idle);
  }

  @Test
  void aCacheThatIsFarPastItsBoundIsTrimmedALittleAtEachTick() {
    int handles = 300_000;
    LongStream.rangeClosed(1, handles).forEach(cache::handle);
    int[] asked = {0};
    for (int flush = 0; flush < 10; flush++) {
      cache.trim(inUse -> ++asked[0] < 0);
    }
    assertThat(asked[0]).isBetween(1, handles / 4);

    for (int tick = 0; tick < 20; tick++) {
      cache.tick();
      cache.trim(idle -> true);
    }
    assertThat(cache.bytes()).isLessThanOrEqualTo(CAPACITY);
  }

  @Test
  void whatIsUsedInBurstsIsSoonFetchedOnlyOnce() {
    LongStream.range(100_000, 101_000).forEach(this::use);
    int misses = 0;
    for (long id = 1_000; id < 21_000; id++) {
      misses = id == 20_000 ? 0 : misses;
      for (long lag : new long[] {0, 110, 220}) { // Further apart than the shortest probation.
        misses += cache.peek(id - lag) == null ? 1 : 0;
        use(id - lag);
      }
    }

    assertThat(misses).isBetween(1_000, 1_100);
  }

  @Test
  void aSkewedLoadHitsNearlyAsOftenAsTheBestFixedChoice() {
    double[] cumulative = new double[10_000];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -0.99));
    Arrays.parallelPrefix(cumulative, Double::sum);
    Random random = new Random(1);
    int hits = 0;
    for (int read = -200_000; read < 100_000; read++) {
      long id = Math.abs(Arrays.binarySearch(cumulative, random.nextDouble(cumulative[9_999])));
      hits += read >= 0 && cache.peek(id) != null ? 1 : 0;
      use(id);
    }

    assertThat(hits / 100_000.0).isGreaterThan(cumulative[999] / cumulative[9_999] - 0.05);
  }

  @Test
  void objectsThatAreAllRarelyUsedHardlyDisplaceOneAnother() {
    Cache large = new Cache(100 * CAPACITY, new JvmCollector());
    Random random = new Random(1);
    Set<Long> lasting = new HashSet<>();
    for (int use = -1_000_000; use < 500_000; use++) {
      Handle handle = large.handle(1 + random.nextInt(700_000));
      large.use(handle);
      large.trim(any -> true);
      if (use % 500 == 0) {
        large.tick();
      }
      if (use == 0) {
        large.forEach(cached -> lasting.add(cached.id()));
      }
    }

    large.forEach(cached -> lasting.remove(cached.id()));
    assertThat(lasting.size()).as("evicted, from probation too").isLessThan(2_500);
  }

  @Test
  void aCopyIsDecodedOnlyIfItsUsesComeCloseTogether() {
    Handle handle = cache.handle(1);
    Output body = new Output();
    Slots.of("x".repeat(100)).write(body);
    cache.store(handle, Slots.read(body.toInput(), cache::handle));

    useEvery(handle, 200);
    assertThat(handle.copy().isEncoded()).isTrue();
    useEvery(handle, 40);
    assertThat(handle.copy().isEncoded()).isFalse();
  }

  @Test
  void whatAKeptObjectComesToHoldStaysThoughTheCacheIsFull() {
    Handle holder = cache.handle(idOf(1_000, 0));
    cache.store(holder, Slots.of());
    fill(cache, 900);
    fill(cache, 1_000);
    List<Handle> parts = Stream.of(1, 2, 3).map(part -> cache.handle(idOf(1_000, part))).toList();
    cache.store(parts.get(0), Slots.of(parts.get(1)));
    parts.subList(1, 3).forEach(part -> cache.store(part, Slots.of()));

    cache.store(holder, Slots.of(parts.get(0)));
    LongStream.range(2_000, 2_500).forEach(this::use);

    assertThat(parts).map(Handle::isCached).containsExactly(true, true, false);
  }

  @Test
  void soDoesAnEntryOfALongerCollection_andWhatWasSavedWithIt() {
    Handle holder = cache.handle(idOf(1_000, 0));
    Slots entries = Slots.values(600, slot -> null);
    cache.store(holder, entries);
    fill(cache, 900);
    fill(cache, 1_000);
    Handle entry = cache.handle(idOf(1_000, 1));
    Handle task = cache.handle(Ids.of(1, 7));
    Handle older = cache.handle(Ids.of(2, 7));
    entry.stamp = 9;
    task.stamp = 9;
    cache.store(entry, Slots.of(task, older));
    cache.store(task, Slots.of());
    cache.store(older, Slots.of());

    cache.store(holder, entries.with(599, entry));
    LongStream.range(2_000, 2_500).forEach(this::use);

    assertThat(List.of(entry, task, older))
        .map(Handle::isCached)
        .containsExactly(true, true, false);
  }

  @Test
  void whatItLetsGoOfIsEvictedFirst() {
    List<Handle> parts = Stream.of(1, 2).map(part -> cache.handle(idOf(1_000, part))).toList();
    Handle holder = cache.handle(idOf(1_000, 0));
    cache.store(holder, Slots.of(parts.toArray()));
    for (int use = 0; use < 3; use++) {
      parts.forEach(cache::use);
      cache.tick();
      cache.tick();
    }
    fill(cache, 900);

    cache.store(holder, Slots.of(parts.get(1)));
    cache.store(cache.handle(1), Slots.of("x".repeat(100 * Handle.WEIGHT_BYTES)));
    cache.trim(any -> true);

    assertThat(parts).map(Handle::isCached).containsExactly(false, true);
  }

  @Test
  void whatAKeptCopyRefersToJoinsNoGroup() {
    Handle holder = cache.handle(1);
    fill(cache, 900);
    Output body = new Output();
    Slots.of(new Ref(5_000)).write(body);

    Slots copy = cache.read(body.toInput(), holder);
    cache.trim(any -> true);

    assertThat(copy.references().get(0).group).as("which it would keep alive").isNull();
  }

  @Test
  void aHandleThatIsCachedIsWeighedOnce() {
    List<Handle> parts = LongStream.rangeClosed(2, 11).mapToObj(cache::handle).toList();
    cache.store(cache.handle(1), Slots.of(parts.toArray()));
    LongStream.range(100, 400).forEach(this::use);

    assertThat(cache.bytes()).isLessThan(312L * Handle.WEIGHT_BYTES);
  }

  @Test
  void aLastingCopyChangesInPlaceUntilItIsReadWhole() {
    Handle handle = cache.handle(1);
    handle.fields = new FieldSlots(new int[1], 1);
    cache.store(handle, Slots.of(1L));
    LongStream.range(2, 500).forEach(this::use);

    cache.store(handle, Slots.of(2L));
    assertThat(handle.isMutable()).isTrue();
    cache.keepWhole(handle);
    Slots seen = handle.copy();
    cache.tick();
    assertThat(handle.copy()).as("what a waiter compares").isSameAs(seen);
    cache.store(handle, Slots.of(3L));

    assertThat(handle.isMutable()).isFalse();
    assertThat(seen.get(0)).isEqualTo(2L);
  }

  @Test
  void whatCameTogetherGoesTogetherOnceNoneOfItIsInUse() {
    fill(cache, 1_000);
    List<Handle> bundle = bring(cache, 1);
    bundle.get(5).pins++;
    LongStream.range(2, 50).forEach(root -> bringAndTick(cache, root, root % 10 == 0));
    assertThat(bundle).allMatch(Handle::isCached);
    List<Handle> listed = new ArrayList<>();
    cache.forEach(listed::add);
    assertThat(listed).containsAll(bundle).doesNotHaveDuplicates();

    bundle.get(5).pins--;
    for (long root = 50; root < 80; root++) {
      bringAndTick(cache, root, true);
      assertThat(bundle.stream().map(Handle::isCached).distinct()).hasSize(1);
    }
    assertThat(bundle).noneMatch(Handle::isCached);
  }

  @Test
  void aMemberThatOthersReferToOutlastsItsBundle() {
    fill(cache, 1_000);
    List<Handle> bundle = bring(cache, 1);
    Handle shared = cache.handles.refer(bundle.get(3).id());

    for (long root = 2; bundle.get(0).isCached(); root++) {
      bringAndTick(cache, root, true);
    }

    assertThat(bundle.stream().filter(Handle::isCached)).containsExactly(shared);
  }

  @Test
  void aPassMeetsEachMemberOfEachBundleOnce() {
    fill(cache, 1_000);
    LongStream.rangeClosed(1, 4).forEach(root -> bring(cache, root));
    List<Handle> cached = new ArrayList<>();
    cache.forEach(cached::add);
    assertThat(cached).filteredOn(each -> each.members != null).hasSizeGreaterThan(1);

    List<Handle> met = new ArrayList<>();
    assertThat(cache.pass().advance(Integer.MAX_VALUE, handle -> !met.add(handle))).isTrue();

    assertThat(met).containsExactlyInAnyOrderElementsOf(cached);
  }

  @Test
  void aBundleThatKeepsComingBackStaysWhole() {
    fill(cache, 1_000);
    List<Handle> bundle = List.of();
    for (long root = 2; root < 200; root++) {
      bundle = root % 15 == 0 ? bring(cache, 1) : bundle;
      bringAndTick(cache, root, true);
    }

    assertThat(bundle).allMatch(each -> each.isCached() && each.standing == Standing.IN_MAIN);
  }

  @Test
  void busyObjectsThatOverflowTheCacheHardlyDisplaceOneAnother() {
    Cache large = new Cache(50 * CAPACITY, new JvmCollector());
    Random random = new Random(1);
    Set<Long> lasting = new HashSet<>();
    for (int use = -200_000; use < 100_000; use++) {
      bringAndTick(large, 1 + random.nextInt(5_000), use % 200 == 0);
      if (use == 0) {
        large.forEach(cached -> lasting.add(cached.id()));
      }
    }

    large.forEach(cached -> lasting.remove(cached.id()));
    assertThat(lasting.size()).as("evicted, from probation too").isLessThan(4_000);
  }

  @Test
  void aNewBusySetDisplacesAnIdleOneThoughTheBudgetIsSpent() {
    Cache large = new Cache(50 * CAPACITY, new JvmCollector());
    Random random = new Random(1);
    for (int use = 0; use < 250_000; use++) {
      bringAndTick(large, (use < 100_000 ? 1 : 10_001) + random.nextInt(2_500), use % 200 == 0);
    }

    assertThat(LongStream.range(10_001, 12_501).filter(root -> large.peek(idOf(root, 0)) == null))
        .hasSizeLessThan(125);
  }

  private static void fill(Cache cache, int handles) {
    LongStream.rangeClosed(1, handles).forEach(cache::handle);
    cache.trim(any -> true);
  }

  private static long idOf(long root, int member) {
    return Ids.of(root * Ids.RUN_LENGTH + member, 0);
  }

  private static void bringAndTick(Cache cache, long root, boolean ticks) {
    bring(cache, root);
    if (ticks) {
      cache.tick();
    }
  }

  /** Reads 13 objects. Those that the node lacks come ahead of the first that it asks for. */
  private static List<Handle> bring(Cache cache, long root) {
    List<Handle> all = new ArrayList<>();
    for (int member = 0; member < 13; member++) {
      Handle handle = cache.handle(idOf(root, member));
      if (!handle.hasCopy()) {
        for (int ahead = 12; ahead >= member; ahead--) {
          if (ahead == member || (member == 0 && cache.peek(idOf(root, ahead)) == null)) {
            cache.store(cache.arrive(idOf(root, ahead)), Slots.of());
          }
        }
      }
      cache.noted.note(handle);
      all.add(handle);
    }
    cache.trim(
        handle -> {
          handle.copy(null);
          return true;
        });
    return all;
  }

  private void useEvery(Handle handle, int ticks) {
    for (int uses = 0; uses < 10; uses++) {
      cache.use(handle);
      IntStream.range(0, ticks).forEach(tick -> cache.tick());
    }
  }

  private void use(long id) {
    cache.use(cache.handle(id));
    cache.trim(handle -> true);
  }
}
