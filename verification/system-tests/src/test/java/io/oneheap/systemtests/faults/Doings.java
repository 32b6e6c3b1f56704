package io.oneheap.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.gson.JsonIOException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.oneheap.unwoven.Pool;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import tools.jackson.databind.ObjectMapper;

/** What a block of {@link RethrownRefusalsIT} does before it fails. */
final class Doings {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final MeterRegistry METERS = new SimpleMeterRegistry();
  private static final Queue<Object> LIBRARYS_QUEUE = Pool.newQueue();
  private static final Runnable LIBRARYS_FUNCTION = Pool.newJob();

  static final class Flag {
    volatile boolean isSet;
  }

  private Doings() {}

  static void signal(String kind, Runnable awaited) {
    switch (kind) {
      case "latch" -> new CountDownLatch(1).countDown();
      case "semaphore" -> new Semaphore(0).release();
      case "backlog" -> new Semaphore(3).release();
      case "flag" -> new Flag().isSet = true;
      case "atomic" -> new AtomicBoolean().set(true);
      case "promise" -> new CompletableFuture<>().complete(true);
      case "update" -> new AtomicReference<>().updateAndGet(old -> kind);
      case "atomic by reference" -> Optional.of(kind).ifPresent(new AtomicReference<>()::set);
      case "latch by reference" ->
          List.of(new CountDownLatch(1)).forEach(CountDownLatch::countDown);
      case "promise by reference" ->
          Optional.of(kind).ifPresent(new CompletableFuture<>()::complete);
      case "future task" -> awaited.run();
      case "pipe" -> writeToPipe();
      case "other stream" -> new PrintStream(new ByteArrayOutputStream()).println("sold");
      case "library" -> Pool.newJob();
      case "library's queue" -> LIBRARYS_QUEUE.add("job");
      case "library's function" -> LIBRARYS_FUNCTION.run();
      case "map" -> new ConcurrentHashMap<>().put("job", 1);
      case "vector" -> new Vector<>().add("job");
      case "interrupt" -> new Thread().interrupt();
      case "unpark" -> LockSupport.unpark(null);
      case "task's library" -> CompletableFuture.runAsync(() -> Pool.newJob()).join();
      case "console" -> System.out.println("Booking");
      case "plain work" -> {
        List<String> names = new ArrayList<>(List.of(UUID.randomUUID().toString()));
        names.add(String.format("%s at %s", System.getProperty("user.name"), Instant.now()));
        names.sort(Comparator.comparing(name -> URLEncoder.encode(name, UTF_8)));
      }
      case "looks" -> {
        Map<String, Integer> prices = new ConcurrentHashMap<>();
        prices.getOrDefault("fare", Files.exists(Path.of("fares")) ? 1 : 0);
        CompletableFuture.completedFuture(1).join();
        LockSupport.parkNanos(1);
      }
      case "Guava" -> {
        List<String> names = ImmutableList.of("ann", "bob");
        for (String name : names) {
          Preconditions.checkArgument(!Strings.isNullOrEmpty(name));
        }
      }
      case "JSON" -> JSON.writeValueAsString(JSON.createObjectNode().put("seat", 1));
      case "log context" -> MDC.put("order", LoggerFactory.getLogger("orders").getName());
      case "new meter" -> METERS.counter("orders", "kind", kind).increment();
      case "library's exception" -> Objects.requireNonNull(new JsonIOException(kind).getMessage());
      case "counter" -> new AtomicInteger().incrementAndGet();
      case "log line" -> System.getLogger("orders").log(System.Logger.Level.INFO, "Booking");
      default -> {
        Semaphore permits = new Semaphore(1);
        permits.acquireUninterruptibly();
        permits.release();
      }
    }
  }

  private static void writeToPipe() {
    try (Pipe.SinkChannel sink = Pipe.open().sink()) {
      sink.write(ByteBuffer.allocate(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
