package io.oneheap.systemtests.shipping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.apache.logging.log4j.LogManager;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A section that logs is shipped, and its caller prints what it would have printed in place. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LoggingIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final int ROUNDS = 8;
  private static final int TICKETS = 250;
  private static final int CLERKS = 4;
  private static final ByteArrayOutputStream PRINTED = new ByteArrayOutputStream();

  private static TestNode holder;
  private static TestNode caller;

  static final class Till {
    final List<String> items = new ArrayList<>();
    int sold;

    /** The thread's name keeps it in place. */
    synchronized String fetchLock() {
      return Thread.currentThread().getName();
    }
  }

  /** Its two locks share a stripe. */
  static final class Office {
    final Till window = new Till();
    final Till till = new Till();
  }

  /** Can be copied, but for its logger. */
  static final class Clerk {
    private final Logger log = LoggerFactory.getLogger("clerk");

    void sell(Till till) {
      log.info("sold {}", ++till.sold);
    }
  }

  /** Can be neither shared nor copied. */
  static final class Service {
    static final Service INSTANCE = new Service();
    static final Logger LOG = LoggerFactory.getLogger("slf4j");
    static final org.apache.logging.log4j.Logger LOG4J = LogManager.getLogger("log4j");
    static final java.util.logging.Logger JDK = java.util.logging.Logger.getLogger("jdk");
    static final System.Logger SYSTEM = System.getLogger("jdk");

    private final Logger log = LoggerFactory.getLogger("service");
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final Counter sales = meters.counter("sales");
    private final Timer waits = meters.timer("waits");

    void slf4j(Till till) {
      synchronized (till) {
        LOG.info("before {} {} {}", till.items, till.sold++, TimeUnit.DAYS);
        till.items.add("tea");
        LOG.debug("on only at the caller: {}", LOG.isDebugEnabled() ? till.items : "off");
        LOG.trace("off, so never rendered: {}", till);
        LOG.atWarn().addKeyValue("sold", till.sold).addArgument(() -> till.items).log("has {}");
        LOG.atLevel(org.slf4j.event.Level.TRACE).log(() -> "off " + till.sold++);
      }
    }

    void log4j(Till till) {
      synchronized (till) {
        LOG4J.info("sold {}", ++till.sold);
        LOG4J.debug("has {}", () -> till.items);
      }
    }

    void jdk(Till till) {
      synchronized (till) {
        JDK.log(Level.INFO, "sold {0}", ++till.sold);
        JDK.fine(() -> "off " + till.sold++);
        JDK.log(Level.WARNING, "failed", new IllegalStateException("no change"));
        SYSTEM.log(System.Logger.Level.INFO, "has {0} and {1}", till.items, till.sold);
      }
    }

    void printsAndThrows(Till till) {
      synchronized (till) {
        System.out.printf("%03d é %s%n", ++till.sold, till.items);
        System.err.print(till.sold);
        if (till.sold > 0) {
          throw new IllegalStateException("sold out");
        }
      }
    }

    void ownFields(Till till) {
      synchronized (till) {
        log.info("sold {}", till.sold++);
        sales.increment();
        waits.record(3, TimeUnit.SECONDS);
      }
    }

    void through(Clerk clerk, Till till) {
      synchronized (till) {
        clerk.sell(till);
      }
    }

    void readsAMeter(Till till) {
      synchronized (till) {
        log.info("once");
        till.sold += sales.count() < 0 ? 0 : 1;
      }
    }

    Logger keepsALogger(Till till) {
      synchronized (till) {
        till.sold++;
        return log;
      }
    }

    void ticket(Till till) {
      synchronized (till) {
        log.info("ticket {}", till.sold++);
      }
    }

    void ticketThrough(Till window, Till till) {
      synchronized (window) {
        window.sold++;
        synchronized (till) {
          log.info("ticket {}", till.sold++);
        }
      }
    }

    void ticketInPlace(Till till) {
      synchronized (till) {
        till.fetchLock();
        ticket(till);
      }
    }

    /** Returns all that a section has printed, counted and changed. */
    String outcomeOf(String section, Till till) {
      PRINTED.reset();
      double before = sales.count() + waits.totalTime(TimeUnit.SECONDS);
      try {
        switch (section) {
          case "slf4j" -> slf4j(till);
          case "log4j" -> log4j(till);
          case "jdk" -> jdk(till);
          case "printsAndThrows" -> printsAndThrows(till);
          case "ownFields" -> ownFields(till);
          case "clerk" -> through(new Clerk(), till);
          case "readsAMeter" -> readsAMeter(till);
          default -> keepsALogger(till).info("afterwards");
        }
      } catch (IllegalStateException e) {
        System.out.print(e.getMessage());
      }
      assertThat(PRINTED.size()).isPositive();
      double counted = sales.count() + waits.totalTime(TimeUnit.SECONDS) - before;
      return PRINTED.toString(UTF_8) + " " + counted + " " + till.sold;
    }
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller =
        cluster.node(
            "-Dorg.slf4j.simpleLogger.log.slf4j=debug", "-Dorg.slf4j.simpleLogger.log.log4j=debug");
    for (TestNode node : List.of(holder, caller)) {
      node.run(heap -> captureOutput());
    }
  }

  private static void captureOutput() {
    // The node's own advice would get into the output.
    java.util.logging.Logger.getLogger("").getHandlers()[0].setLevel(Level.OFF);
    System.setOut(new PrintStream(PRINTED, true, UTF_8));
    System.setErr(System.out);
    Service.JDK.setFilter(
        line -> {
          String text = new java.util.logging.SimpleFormatter().formatMessage(line);
          System.out.println(line.getLevel() + " " + text + " " + line.getThrown());
          return false;
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"slf4j", "log4j", "jdk", "printsAndThrows", "ownFields", "clerk"})
  void aShippedSectionLogsOnItsCaller(String section) {
    long before = shipped();
    for (int round = 0; round < ROUNDS * ROUNDS && shipped() < before + 2; round++) {
      compare(section);
    }
    String causes = caller.call(heap -> ShippingIT.takeCauses());
    assertThat(shipped()).as(causes).isGreaterThan(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"readsAMeter", "keepsALogger"})
  void aSectionThatDoesMoreStaysInPlaceAndLogsOnce(String section) {
    long before = shipped();
    for (int round = 0; round < ROUNDS; round++) {
      compare(section);
    }
    assertThat(shipped()).isEqualTo(before);
  }

  private static long shipped() {
    return caller.call(heap -> heap.statistics().sectionsShipped());
  }

  private static void compare(String section) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> heap.root(section, Till::new).fetchLock());
    }
    holder.run(heap -> PRINTED.reset());
    caller.run(
        heap -> {
          Till shared = heap.root(section, Till::new);
          Till plain = new Till();
          plain.sold = shared.sold;
          plain.items.addAll(shared.items);
          assertThat(Service.INSTANCE.outcomeOf(section, shared))
              .isEqualTo(Service.INSTANCE.outcomeOf(section, plain));
        });
    holder.run(heap -> assertThat(PRINTED.toString(UTF_8)).isEmpty());
  }

  /** Some sections of each node are shipped, and one in fifty runs in place between them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Order(Integer.MAX_VALUE) // On busy cores its rush marks the holder as slow, for a minute.
  void eachTicketIsLoggedOnce_andInTheLocksOrder(boolean isInner) {
    List<TestNode> nodes = List.of(holder, caller);
    List<Integer> logged = new ArrayList<>();
    Await.within(
        Duration.ofMinutes(1),
        () -> {
          List<Pending<Long>> sales =
              nodes.stream().map(node -> node.submit(heap -> sellTickets(heap, isInner))).toList();
          long shipped = sales.stream().mapToLong(Pending::get).sum();
          for (TestNode node : nodes) {
            List<Integer> own = ticketsIn(node.call(heap -> PRINTED.toString(UTF_8)));
            assertThat(own).isSorted();
            logged.addAll(own);
          }
          return shipped > 0;
        });
    int sold = caller.call(heap -> soldTickets(officeOf(heap, isInner).till));
    assertThat(logged).hasSize(sold).doesNotHaveDuplicates();
  }

  private static List<Integer> ticketsIn(String log) {
    return log.lines()
        .filter(line -> line.contains("- ticket "))
        .map(line -> Integer.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
        .toList();
  }

  /** Returns how many sections were shipped. */
  private static long sellTickets(Heap heap, boolean isInner) throws InterruptedException {
    PRINTED.reset();
    long before = heap.statistics().sectionsShipped();
    Office office = officeOf(heap, isInner);
    Till till = office.till;
    Runnable selling =
        () -> {
          for (int ticket = 1; ticket <= TICKETS; ticket++) {
            if (ticket % 50 == 0) {
              Service.INSTANCE.ticketInPlace(till);
            } else if (isInner) {
              Service.INSTANCE.ticketThrough(office.window, till);
            } else {
              Service.INSTANCE.ticket(till);
            }
          }
        };
    List<Thread> clerks = Stream.generate(() -> new Thread(selling)).limit(CLERKS).toList();
    clerks.forEach(Thread::start);
    for (Thread clerk : clerks) {
      clerk.join();
    }
    return heap.statistics().sectionsShipped() - before;
  }

  private static Office officeOf(Heap heap, boolean isInner) {
    return heap.root("tickets " + isInner, Office::new);
  }

  static int soldTickets(Till till) {
    synchronized (till) {
      return till.sold;
    }
  }
}
