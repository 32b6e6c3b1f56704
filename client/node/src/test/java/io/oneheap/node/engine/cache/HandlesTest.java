package io.oneheap.node.engine.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.garbage.JvmCollector;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.InstanceEntry;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the JVM's own collector on evicted handles. */
class HandlesTest {
  private static final int EVICTED = 1_000;

  private final Handles handles = new Handles(new JvmCollector());

  /** Stands for an array that the program holds. */
  private static final class Entry implements InstanceEntry {
    Handle handle;

    @Override
    public void letGo() {
      handle = null;
    }

    @Override
    public void unpinIfEvicted() {}

    @Override
    public boolean isAlive() {
      return true;
    }

    @Override
    public void hold(Handle same) {
      handle = same;
    }
  }

  @Test
  void aLiveHandleKeepsItsGroupForOneCollectionOnly() {
    Handle kept = evict(1, null);
    evictMany();

    collect();
    assertThat(heldIds()).hasSizeBetween(2, 128);
    collect();

    assertThat(heldIds()).containsExactly(1L);
    assertThat(handles.find(1)).isSameAs(kept);
  }

  @Test
  void aHandleThatIsExpectedToLastKeepsNoOthers() {
    Handle kept = evict(1, null);
    evictMany();

    handles.expectToLast(kept);
    collect();

    assertThat(heldIds()).containsExactly(1L);
    assertThat(handles.find(1)).isSameAs(kept);
  }

  @Test
  void aLastingHandleKeepsOneWeakReferenceThroughItsEvictionsAndIsStillCollected() {
    Handle lasting = evict(1, null);
    handles.expectToLast(lasting);
    Object first = evict(1, null).weak;

    assertThat((Object) evict(1, null).weak).isNotNull().isSameAs(first);
    lasting = null;
    collect();

    assertThat(heldIds()).isEmpty();
  }

  @Test
  void aHandleThatIsFoundToBeGarbageGoesInTheNextCollection() {
    Handle kept = evict(1, null);
    evict(2, null);

    handles.existing(2);
    collect();

    assertThat(heldIds()).containsExactly(kept.id());
  }

  @Test
  void anInstanceOfAFreedObjectStaysKnownAsSuchAfterItsEviction() {
    Entry instance = new Entry();
    handles.hold(handles.find(1));
    handles.markCollected(handles.find(1));
    evict(1, instance);
    evictMany();

    collect();
    collect();

    assertThat(handles.find(1).isCollected).isTrue();
  }

  @Test
  void anInstanceThatOutlivesItsHandleKeepsItsIdAndGetsTheNextHandle() {
    Entry usedAtOnce = new Entry();
    Entry unused = new Entry();
    evict(1, usedAtOnce);
    evict(2, unused);
    evictMany();
    assertThat(unused.handle).isNull();

    runCollector();
    assertThat(heldIds()).containsExactly(1L, 2L);
    assertThat(handles.find(1)).isSameAs(usedAtOnce.handle);
    collect();
    collect();

    assertThat(heldIds()).containsExactly(1L, 2L);
    assertThat(handles.find(1)).isSameAs(usedAtOnce.handle);
    assertThat(handles.find(2)).isSameAs(unused.handle);
  }

  private Handle evict(long id, Entry entry) {
    Handle handle = handles.find(id);
    handles.hold(handle);
    if (entry != null) {
      handle.entry = entry;
      entry.hold(handle);
    }
    handles.holdWeakly(handle);
    return handle;
  }

  private void evictMany() {
    IntStream.range(0, EVICTED).forEach(i -> evict(100 + i, null));
  }

  /**
   * The JVM may skip a request. These tests count runs, so it is repeated only until one is seen.
   */
  private static void runCollector() {
    WeakReference<Object> witness = new WeakReference<>(new Object());
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    do {
      System.gc();
    } while (!witness.refersTo(null) && System.nanoTime() - endNanos < 0);
    assertThat(witness.refersTo(null)).isTrue();
  }

  private void collect() {
    runCollector();
    IntStream.range(0, EVICTED).forEach(i -> handles.tick());
    IntStream.range(0, EVICTED).forEach(i -> handles.tidy());
  }

  private List<Long> heldIds() {
    return IntStream.range(0, handles.placeCount())
        .mapToObj(handles::idAt)
        .filter(id -> id != 0)
        .sorted()
        .toList();
  }
}
