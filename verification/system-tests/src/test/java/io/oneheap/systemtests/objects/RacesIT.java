package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.oneheap.UnshareableException;
import io.oneheap.systemtests.harness.Stranger;
import java.io.ByteArrayInputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Vector;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * One thread writes with no lock while another shares. Each write lands, or one of them is told.
 */
class RacesIT extends TwoNodes {
  private static final int ROUNDS = 150;

  @Test
  void anArrayElement() {
    share(Box::new)
        .on(
            alice,
            root -> {
              Races races = new Races(root);
              for (int round = 0; races.needs(round, ROUNDS); round++) {
                int[] ints = new int[1 + round];
                races.run(ints, value -> ints[0] = value, () -> ints[0]);
                Integer[] boxes = {0};
                races.run(boxes, value -> Arrays.fill(boxes, value), () -> boxes[0]);
              }
            });
  }

  @Test
  void aReadIntoAnArrayThatIsSharedMeanwhile() {
    share(Box::new)
        .on(
            alice,
            root -> {
              byte[] bytes = new byte[1];
              PipedOutputStream out = new PipedOutputStream();
              PipedInputStream in = new PipedInputStream(out);
              FutureTask<Integer> read = new FutureTask<>(() -> in.read(bytes));
              Thread reader = new Thread(read);
              reader.start();
              while (reader.getState() != Thread.State.TIMED_WAITING) {
                Thread.yield();
              }
              root.set(bytes);
              out.write(7);
              out.flush();
              assertThatThrownBy(read::get)
                  .cause()
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("byte[]", "while another was sharing it");
            });
  }

  @Test
  void aCollectionOrItsView() {
    share(Box::new)
        .on(
            alice,
            root -> {
              Races races = new Races(root);
              for (int round = 0; races.needs(round, ROUNDS); round++) {
                List<Integer> list = new ArrayList<>(List.of(0));
                races.run(list, value -> list.set(0, value), () -> list.get(0));
                Map<String, Integer> map = new HashMap<>(Map.of("a", 0));
                races.run(map, value -> map.put("a", value), () -> map.getOrDefault("a", -1));
                List<Integer> whole = new ArrayList<>(List.of(0));
                List<Integer> part = whole.subList(0, 1);
                races.run(whole, value -> part.set(0, value), () -> whole.get(0));
              }
            });
  }

  /** The key holds the call up, as the scheduler could. */
  private record Slow(CountDownLatch inside, CountDownLatch shared) {
    @Override
    public int hashCode() {
      inside.countDown();
      Uninterruptibles.awaitUninterruptibly(shared);
      return "a".hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return "a".equals(other);
    }
  }

  @Test
  void aCallThatIsUnderWayWhileItsCollectionIsShared() {
    share(Box::new)
        .on(
            alice,
            root -> {
              Map<Object, Integer> map = new HashMap<>(Map.of("a", 1));
              Slow key = new Slow(new CountDownLatch(2), new CountDownLatch(1));
              FutureTask<Integer> read = new FutureTask<>(() -> map.get(key));
              FutureTask<Integer> write = new FutureTask<>(() -> map.put(key, 2));
              new Thread(read).start();
              new Thread(write).start();
              key.inside().await();
              root.set(map);
              key.shared().countDown();
              assertThatThrownBy(write::get)
                  .cause()
                  .isInstanceOf(ConcurrentModificationException.class)
                  .hasMessageContaining("HashMap.put");
              assertThat(read.get()).isEqualTo(1);
            });
  }

  /** The two threads read different versions, so the array's own memory cannot serve both. */
  @Test
  void theJdkReadsEachThreadsOwnVersionOfAnArray() {
    share(() -> new byte[1])
        .on(
            alice,
            bytes -> {
              List<Boolean> stop = new Vector<>(); // An atomic would tell of the write.
              Stranger.hire();
              synchronized (bytes) {
                bytes[0] = 1;
                var outsider = Stranger.start(() -> alwaysReads(bytes, 0, stop));
                boolean sawOwnWrite = alwaysReads(bytes, 1, stop);
                assertThat(List.of(sawOwnWrite, outsider.get())).containsOnly(true);
              }
            });
  }

  private static boolean alwaysReads(byte[] bytes, int expected, List<Boolean> stop) {
    boolean right = true;
    for (int i = 0; right && i < 50_000 && stop.isEmpty(); i++) {
      right =
          Array.getByte(bytes, 0) == expected
              && new ByteArrayInputStream(bytes).read() == expected
              && Arrays.deepToString(new Object[] {bytes}).equals("[[" + expected + "]]");
    }
    stop.add(true);
    return right;
  }

  /** The first round also races the rewriting of the class. */
  @Test
  void aLazySet() {
    share(Box::new)
        .on(
            alice,
            root -> {
              Races races = new Races(root);
              for (int round = 0; races.needs(round, ROUNDS); round++) {
                AtomicInteger atomic = new AtomicInteger();
                races.run(atomic, atomic::lazySet, atomic::get);
              }
            });
  }

  @Test
  void aFieldThatReflectionSets() {
    share(Box::new)
        .on(
            alice,
            root -> {
              Field field = Box.class.getDeclaredField("value");
              field.setAccessible(true);
              Races races = new Races(root);
              for (int round = 0; races.needs(round, ROUNDS); round++) {
                Box box = new Box(0);
                races.run(box, value -> set(field, box, value), () -> (int) box.value);
              }
            });
  }

  private static void set(Field field, Box box, int value) {
    try {
      field.set(box, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot set " + field, e);
    }
  }

  /** A maker has no fence. There are enough makers here for the node to stop exempting them. */
  @Test
  void aWriteByTheThreadThatMadeTheObject() {
    share(Box::new)
        .on(
            bob,
            root -> {
              root.set(new Box(new ArrayList<>()));
              Races races = new Races(root);
              for (int round = 0; races.needs(round, 2 * ROUNDS); round++) {
                ExecutorService maker = Executors.newSingleThreadExecutor();
                if (round % 2 == 0) {
                  Box box = maker.submit(() -> new Box(0)).get();
                  races.run(maker, box, value -> box.value = value, () -> (int) box.value);
                } else {
                  List<Integer> list = maker.submit(() -> new ArrayList<>(List.of(0))).get();
                  races.run(maker, list, value -> list.set(0, value), () -> list.get(0));
                }
                maker.shutdown();
              }
            });
  }
}
