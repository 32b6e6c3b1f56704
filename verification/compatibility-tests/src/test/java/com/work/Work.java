package com.work;

import com.google.gson.Gson;
import io.oneheap.Heap;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import org.eclipse.jdt.core.compiler.batch.BatchCompiler;

/** Runs one program in rounds, and prints its answer and the median of the later rounds' times. */
public final class Work {
  private static final Gson GSON = new Gson();

  private Work() {}

  /** Takes the program, the seconds to run, and the directory of the sources to compile. */
  public static void main(String[] arguments) {
    if (System.getProperty("oneheap.servers") != null) {
      // Hooks cost more once something of their kind is shared.
      Object[] kinds = {
        Order.random(new Random(0)), new byte[100], new char[100], new long[100], new BitSet()
      };
      Heap.connect().root("kinds-" + ProcessHandle.current().pid(), () -> kinds);
    }
    LongSupplier program =
        switch (arguments[0]) {
          case "json" -> Work::json;
          case "report" -> Work::report;
          case "bits" -> Work::bits;
          case "compile" -> () -> compile(arguments[2]);
          default -> throw new IllegalArgumentException(arguments[0]);
        };
    List<Long> rounds = new ArrayList<>();
    long end = System.nanoTime() + Duration.ofSeconds(Long.parseLong(arguments[1])).toNanos();
    long answer = 0;
    for (long start = System.nanoTime(); start < end; start = System.nanoTime()) {
      answer = program.getAsLong();
      rounds.add(System.nanoTime() - start);
    }
    List<Long> warm = rounds.stream().skip(rounds.size() * 2L / 3).sorted().toList();
    System.out.println(answer + " " + warm.get(warm.size() / 2) / 1e6);
  }

  private static long json() {
    Random random = new Random(1);
    long sum = 0;
    for (int i = 0; i < 5_000; i++) {
      sum += GSON.fromJson(GSON.toJson(Order.random(random)), Order.class).price();
    }
    return sum;
  }

  /** Spends most of its time in woven code, on objects of the named packages. */
  private static long report() {
    Random random = new Random(1);
    Map<String, List<Order>> byCustomer = new HashMap<>();
    for (int i = 0; i < 20_000; i++) {
      Order order = Order.random(random);
      order.price();
      byCustomer.computeIfAbsent(order.customer, any -> new ArrayList<>()).add(order);
    }
    StringBuilder report = new StringBuilder();
    for (List<Order> orders : byCustomer.values()) {
      orders.sort(Comparator.comparingLong(order -> order.totalCents));
      for (Order order : orders) {
        report.append(order.customer).append(',').append(order.totalCents).append('\n');
      }
    }
    return report.toString().hashCode();
  }

  /** A million reads of a set. */
  private static long bits() {
    BitSet bits = BitSet.valueOf(new Random(1).longs(16).toArray());
    long count = 0;
    for (int i = 0; i < 1_000_000; i++) {
      count += bits.get(i & 1023) ? 1 : 0;
    }
    return count;
  }

  private static long compile(String sources) {
    StringWriter log = new StringWriter();
    String[] options = {"-17", "-d", "none", "-proc:none", "-nowarn", sources};
    if (!BatchCompiler.compile(options, new PrintWriter(log), new PrintWriter(log), null)) {
      throw new IllegalStateException(log.toString());
    }
    return log.toString().length();
  }
}
