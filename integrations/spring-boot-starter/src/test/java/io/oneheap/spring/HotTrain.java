package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.sale.SaleSite;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the bookings on 200 trains, on two nodes, while one more train is offered ten times what it
 * can serve. No build runs this. {@code -Dbound} sets {@code max-waiting-requests}.
 */
class HotTrain {
  private static final int TRAINS = 200;
  private static final int CUSTOMERS = 900;
  private static final int CALM_RATE = 125;
  private static final int HOT_RATE = 500;
  private static final String HOT = "/book?train=hot&millis=20";

  private final List<SiteNode> sites = new ArrayList<>();

  private record Customer(Client client, SiteNode site) {}

  private record Answer(long dueNanos, long nanos, int status) {}

  /** Customers who each have one request at a time. */
  private final class Customers {
    private final Queue<Customer> idle = new ConcurrentLinkedQueue<>();
    private final AtomicLong booked = new AtomicLong();

    Customers() {
      for (int i = 0; i < CUSTOMERS; i++) {
        Customer customer = new Customer(new Client(), sites.get(i % sites.size()));
        customer.client.get(customer.site, "/begin");
        idle.add(customer);
      }
    }

    /** A request that finds no idle customer is left out. Times count from when one was due. */
    List<Answer> offer(int rate, int seconds, Supplier<String> path) {
      List<CompletableFuture<Answer>> answers = new ArrayList<>();
      long start = System.nanoTime();
      for (int i = 0; i < rate * seconds; i++) {
        long due = TimeUnit.SECONDS.toNanos(i) / rate;
        LockSupport.parkNanos(start + due - System.nanoTime());
        Customer customer = idle.poll();
        if (customer != null) {
          answers.add(
              send(customer, path.get())
                  .thenApply(status -> new Answer(due, System.nanoTime() - start - due, status)));
        }
      }
      return answers.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<Integer> send(Customer customer, String path) {
      return customer
          .client
          .send(customer.client.request(customer.site, path), BodyHandlers.discarding())
          .thenApply(
              response -> {
                booked.addAndGet(response.statusCode() == 200 ? 1 : 0);
                idle.add(customer);
                return response.statusCode();
              });
    }

    /** Each cart must have one question and one seat for each answer of 200, and no more. */
    void audit(long sold) {
      long seats = 0;
      for (Customer customer : idle) {
        String[] cart = customer.client.get(customer.site, "/cart").split("\\D+", -1);
        assertThat(cart[1]).isEqualTo(cart[3]);
        seats += Long.parseLong(cart[3]);
      }
      assertThat(List.of(seats, sold)).containsOnly(booked.get());
    }
  }

  @Test
  void measure(@TempDir Path directory) throws IOException {
    Jvm jvm = Jvm.current().plusOptions("-Xmx1g");
    LocalCluster servers = LocalCluster.start(directory, SiteNode.SERVERS.withJvm(jvm));
    String bound = "--oneheap.session.max-waiting-requests=" + Integer.getInteger("bound", 100);
    try (SiteNode a = SiteNode.launch(servers, jvm, SaleSite.class, bound);
        SiteNode b = SiteNode.launch(servers, jvm, SaleSite.class, bound)) {
      sites.addAll(List.of(a.awaitServing(), b.awaitServing()));
      measure();
    } finally {
      servers.killAll();
    }
  }

  private void measure() {
    SiteNode site = sites.get(0);
    site.get("/open?train=hot");
    for (int train = 0; train < TRAINS; train++) {
      site.get("/open?train=" + train);
    }
    Customers calm = new Customers();
    Customers eager = new Customers();
    Supplier<String> anyTrain = () -> "/book?train=" + ThreadLocalRandom.current().nextInt(TRAINS);

    calm.offer(HOT_RATE, 20, anyTrain); // Both kinds of answer warm up.
    eager.offer(HOT_RATE, 8, () -> HOT);
    report("normal", calm.offer(CALM_RATE, 8, anyTrain), 0, 8);
    var rush = CompletableFuture.supplyAsync(() -> eager.offer(HOT_RATE, 12, () -> HOT));
    List<Answer> meanwhile = calm.offer(CALM_RATE, 12, anyTrain);
    report("others, whole rush", meanwhile, 0, 12);
    report("others, first 3 s", meanwhile, 0, 3);
    report("others, from 3 s", meanwhile, 3, 12);
    report("hot train", rush.join(), 0, 12);

    long sold = 0;
    for (int train = 0; train < TRAINS; train++) {
      sold += site.number("/view/sold?train=" + train);
    }
    calm.audit(sold);
    eager.audit(site.number("/view/sold?train=hot"));
  }

  private static void report(String what, List<Answer> all, int from, int to) {
    List<Answer> answers =
        all.stream().filter(it -> it.dueNanos >= from * 1e9 && it.dueNanos < to * 1e9).toList();
    double[] millis =
        answers.stream()
            .filter(it -> it.status == 200)
            .mapToDouble(it -> it.nanos / 1e6)
            .sorted()
            .toArray();
    System.out.printf(
        "RESULT %-18s %4d booked/s, %4d refused/s, p50 %7.1f ms, p99 %7.1f ms%n",
        what,
        millis.length / (to - from),
        (answers.size() - millis.length) / (to - from),
        millis.length == 0 ? 0 : millis[millis.length / 2],
        millis.length == 0 ? 0 : millis[millis.length * 99 / 100]);
  }
}
