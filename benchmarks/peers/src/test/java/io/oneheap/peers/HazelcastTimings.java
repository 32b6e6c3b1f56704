package io.oneheap.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.config.EvictionConfig;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.MapConfig;
import com.hazelcast.config.NearCacheConfig;
import com.hazelcast.config.ScheduledExecutorConfig;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import com.hazelcast.scheduledexecutor.IScheduledExecutorService;
import com.hazelcast.scheduledexecutor.TaskUtils;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.Ports;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times Hazelcast as {@code ExecutorTimings} and {@code CacheTimings} time OneHeap: three members
 * with one backup in memory, and a client in this JVM. Its tasks write nothing.
 */
class HazelcastTimings {
  private static final int THREADS = 64;
  private static final int WAITING = Integer.getInteger("waiting", 300_000);
  private static final int LARGE = Integer.getInteger("entries", 200_000);
  private static final int SECONDS_EACH = Integer.getInteger("seconds", 10);
  private static final String RATES = System.getProperty("rates", "1000,5000,15000");
  private static final int HOT_KEYS = 1000;

  /** A member's own record of how late each run began. */
  private static final Queue<Long> LATE_MILLIS = new ConcurrentLinkedQueue<>();

  private final List<NodeProcess> members = new ArrayList<>();
  private HazelcastInstance client;

  private record SeatHold(long dueMillis) implements Runnable, Serializable {
    @Override
    public void run() {
      LATE_MILLIS.add(System.currentTimeMillis() - dueMillis);
    }
  }

  private record TakeLateness() implements Callable<ArrayList<Long>>, Serializable {
    @Override
    public ArrayList<Long> call() {
      ArrayList<Long> taken = new ArrayList<>();
      Stream.generate(LATE_MILLIS::poll).takeWhile(each -> each != null).forEach(taken::add);
      return taken;
    }
  }

  @BeforeEach
  void start(@TempDir Path directory) {
    int port = Ports.free(3);
    List<String> all = IntStream.range(0, 3).mapToObj(i -> Ports.HOST + ":" + (port + i)).toList();
    Jvm jvm = Jvm.current().plusOptions("-Xmx4g").plusOptions(HazelcastMember.ACCESS);
    for (int i = 0; i < all.size(); i++) {
      String[] arguments =
          Stream.concat(Stream.of("true", "" + i), all.stream()).toArray(String[]::new);
      Path log = directory.resolve(i + ".log");
      members.add(NodeProcess.startWithoutAgent(jvm, log, HazelcastMember.class, arguments));
    }
    members.forEach(member -> member.receive(Duration.ofMinutes(2)));
    ClientConfig config = new ClientConfig().setProperty("hazelcast.phone.home.enabled", "false");
    config.getNetworkConfig().setAddresses(all).getAutoDetectionConfig().setEnabled(false);
    config.addNearCacheConfig(
        new NearCacheConfig("near *")
            .setInMemoryFormat(InMemoryFormat.OBJECT)
            .setEvictionConfig(new EvictionConfig().setSize(LARGE)));
    client = HazelcastClient.newHazelcastClient(config);
  }

  @AfterEach
  void stop() {
    HazelcastClient.shutdownAll();
    members.forEach(NodeProcess::kill);
  }

  @Test
  void executor() throws Exception {
    client
        .getConfig()
        .addScheduledExecutorConfig(new ScheduledExecutorConfig("holds").setCapacity(0));
    IScheduledExecutorService executor = client.getScheduledExecutorService("holds");
    measure(executor, 3000, 0); // For the compilers.
    measure(executor, 3000, 4000);
    printRows(executor, 0);
    long start = System.nanoTime();
    inThreads(
        thread ->
            IntStream.range(0, WAITING / THREADS).forEach(i -> schedule(executor, 3_600_000 + i)));
    System.out.printf("Scheduled %,d in %.1f s%n", WAITING, (System.nanoTime() - start) / 1e9);
    printRows(executor, WAITING);
  }

  private void printRows(IScheduledExecutorService executor, int waiting) throws Exception {
    for (String rate : RATES.split(",", -1)) {
      for (int delayMillis : new int[] {0, 5000}) {
        String figures = measure(executor, Integer.parseInt(rate), delayMillis);
        System.out.printf("| %,d | %d s | %s | %s |%n", waiting, delayMillis / 1000, rate, figures);
      }
    }
  }

  private static void schedule(IScheduledExecutorService executor, int delayMillis) {
    Runnable task = new SeatHold(System.currentTimeMillis() + delayMillis);
    executor.schedule(TaskUtils.autoDisposable(task), delayMillis, MILLISECONDS);
  }

  private String measure(IScheduledExecutorService executor, int rate, int delayMillis)
      throws InterruptedException, ExecutionException {
    Queue<Long> calls = new ConcurrentLinkedQueue<>();
    long start = System.nanoTime();
    long end = start + SECONDS.toNanos(SECONDS_EACH);
    long gap = SECONDS.toNanos(1) / rate;
    inThreads(
        thread -> {
          for (long next = start + thread * gap;
              next < end && System.nanoTime() < end;
              next += THREADS * gap) {
            LockSupport.parkNanos(next - System.nanoTime());
            long before = System.nanoTime();
            schedule(executor, delayMillis);
            calls.add(System.nanoTime() - before);
          }
        });
    double seconds = (System.nanoTime() - start) / 1e9;
    List<Long> late = new ArrayList<>();
    for (int look = 0; look < 120 && late.size() < calls.size(); look++) {
      Await.sleep(Duration.ofSeconds(1));
      for (Future<ArrayList<Long>> part :
          client.getExecutorService("any").submitToAllMembers(new TakeLateness()).values()) {
        late.addAll(part.get());
      }
    }
    assertThat(late.size()).isEqualTo(calls.size());
    late.sort(null);
    return "%,.0f | %.1f ms | %d ms | %d ms | %d ms"
        .formatted(
            calls.size() / seconds,
            calls.stream().sorted().toList().get(calls.size() / 2) / 1e6,
            late.get(late.size() / 2),
            late.get(late.size() * 99 / 100),
            late.get(late.size() - 1));
  }

  private static void inThreads(IntConsumer work) throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, THREADS).mapToObj(i -> new Thread(() -> work.accept(i))).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Test
  void cache() {
    client.getConfig().addMapConfig(new MapConfig("near *").setTimeToLiveSeconds(3600));
    System.out.println("| Entries | Put | First get | Hit in the near cache | `size` |");
    for (int size : new int[] {20_000, HOT_KEYS, LARGE}) { // The first is for the compilers.
      IMap<Integer, String> cache = client.getMap("near " + size);
      for (int from = 0; from < size; from += HOT_KEYS) {
        Map<Integer, String> part = new HashMap<>();
        IntStream.range(from, from + HOT_KEYS).forEach(key -> part.put(key, "fare " + key));
        cache.putAll(part);
      }
      long put = medianNanos(1, i -> cache.put(i, "fare " + i));
      long first = medianNanos(1, cache::get);
      medianNanos(HOT_KEYS, i -> cache.get(i % HOT_KEYS));
      long hit = medianNanos(HOT_KEYS, i -> cache.get(i % HOT_KEYS));
      long count = medianNanos(1, i -> cache.size());
      System.out.printf(
          "| %,d | %,d ns | %,d ns | %,d ns | %,d ns |%n", size, put, first, hit, count);
    }
  }

  private static long medianNanos(int callsInASample, IntConsumer call) {
    long[] samples = new long[HOT_KEYS];
    for (int sample = 0; sample < samples.length; sample++) {
      long start = System.nanoTime();
      for (int i = 0; i < callsInASample; i++) {
        call.accept(sample * callsInASample + i);
      }
      samples[sample] = (System.nanoTime() - start) / callsInASample;
    }
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }
}
