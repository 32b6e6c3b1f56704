package check;

import io.oneheap.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A list of the latest sales that one node keeps changing, and slow calls on another that read it
 * with no lock.
 */
public class Ledger {
  static class Totals {
    long sold;
  }

  final Totals totals = new Totals();
  final ArrayDeque<String> latest = new ArrayDeque<>();

  Ledger() {
    for (int i = 50_000; i > 0; i--) {
      latest.add(sale(i));
    }
  }

  static String sale(long number) {
    return "Sale " + number + " of a ticket from Larkspur to Foxglove";
  }

  synchronized void sell() {
    latest.removeFirst();
    latest.addLast(sale(++totals.sold));
  }

  /** One call, and so one moment. Its pause stands for a call to another service. */
  String describe(int millis) {
    long sold = totals.sold;
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      socket.setSoTimeout(millis);
      socket.receive(new DatagramPacket(new byte[1], 1));
    } catch (SocketTimeoutException expected) {
      // Nobody answers.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sold + ": " + latest.peekLast();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Ledger ledger = Heap.connect().root("ledger", Ledger::new);
          if (args[0].equals("sell")) {
            AtomicLong count = new AtomicLong();
            for (int i = 0; i < 10; i++) {
              Kit.start(
                  () -> {
                    for (; ; Thread.sleep(8)) {
                      ledger.sell();
                      count.incrementAndGet();
                    }
                  });
            }
            for (; ; Thread.sleep(1000)) {
              Kit.say("sold " + count.getAndSet(0));
            }
          }
          ledger.describe(1);
          Callable<String> call =
              args[0].equals("snapshot")
                  ? () -> Heap.connect().snapshot(() -> ledger.describe(10_000))
                  : () -> ledger.describe(10_000);
          List<Future<?>> calls = new ArrayList<>();
          for (int i = 0; i < 30; i++) {
            calls.add(Kit.start(call));
          }
          long start = System.nanoTime();
          Set<Object> outcomes = new HashSet<>();
          for (Future<?> each : calls) {
            outcomes.add(
                Kit.outcome(
                    (int) Math.max(1, 100 - (System.nanoTime() - start) / 1_000_000_000), each));
          }
          Kit.say(
              "After "
                  + (System.nanoTime() - start) / 1_000_000
                  + " ms the calls gave "
                  + outcomes);
        });
  }
}
