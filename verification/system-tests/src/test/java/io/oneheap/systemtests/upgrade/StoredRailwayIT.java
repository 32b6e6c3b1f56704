package io.oneheap.systemtests.upgrade;

import static io.oneheap.systemtests.upgrade.StoredNames.name;
import static io.oneheap.systemtests.upgrade.StoredRailway.SEATS;
import static io.oneheap.systemtests.upgrade.StoredRailway.TOTAL;
import static io.oneheap.systemtests.upgrade.StoredRailway.seat;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Directories;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.upgrade.StoredRailway.Account;
import io.oneheap.systemtests.upgrade.StoredRailway.Fare;
import io.oneheap.systemtests.upgrade.StoredRailway.Member;
import io.oneheap.systemtests.upgrade.StoredRailway.Passenger;
import io.oneheap.systemtests.upgrade.StoredRailway.Seat;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.naming.ldap.LdapName;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the directories and backups that {@link StoredRailway} describes. Each is named with the
 * number of transfers that had been acknowledged.
 */
class StoredRailwayIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(spec -> spec.withSize(1));

  private static final Path STORED = Path.of("src/test/resources/data-formats");

  private final ClusterSpec spec = ClusterSpec.defaults().withJvm(TestCluster.jvm());

  @ParameterizedTest
  @CsvSource({"3.zip, 3, 112", "4-on-1.zip, 1, 622", "4-on-3.zip, 3, 230"})
  void stripesThatWereKilledInMidWriteOpenWholeAndTakeMore(
      String file, int stripes, int transfers, @TempDir Path directory) throws IOException {
    try (LocalCluster servers = LocalCluster.launch(directory, spec.withStripes(stripes))) {
      replaceDirectories(servers, file);
      assertWholeAndTakesMore(servers, transfers);
    }
  }

  /** Only the mirror that sent the backup has a snapshot. The others replay their whole logs. */
  @Test
  void aSnapshotAndTheLogAfterItOpenWhole(@TempDir Path directory) throws IOException {
    try (LocalCluster servers = LocalCluster.launch(directory, spec)) {
      replaceDirectories(servers, "4-on-1.zip");
      servers.restartFrom(1);
      assertWholeAndTakesMore(servers, 622);
    }
  }

  @Test
  void objectsKeepTheirIdentityHashes(@TempDir Path directory) {
    ClusterSpec lone = spec.withSize(1);
    LocalCluster.restore(directory, lone, STORED.resolve("4-on-3.backup"), (done, total) -> {});
    try (LocalCluster servers = LocalCluster.open(directory, lone)) {
      start(servers)
          .run(
              heap -> {
                StoredHashes stored = heap.root("hashes", () -> null);
                assertThat(StoredHashes.of(stored.objects())).isEqualTo(stored.hashes());
                assertThat(Arrays.deepToString(stored.objects().subList(2, 6).toArray()))
                    .isEqualTo("[[1], [2], [three], 4]");
              });
    }
  }

  @ParameterizedTest
  @CsvSource({"3.backup, 1, 24", "3.backup, 3, 24", "4-on-1.backup, 3, 35", "4-on-3.backup, 1, 30"})
  void aBackupOpensWholeAndTakesMore(
      String file, int stripes, int transfers, @TempDir Path directory) {
    ClusterSpec lone = spec.withSize(1).withStripes(stripes);
    LocalCluster.restore(directory, lone, STORED.resolve(file), (done, total) -> {});
    try (LocalCluster servers = LocalCluster.open(directory, lone)) {
      assertWholeAndTakesMore(servers, transfers);
    }
  }

  @ParameterizedTest
  @CsvSource({"5-on-3.zip, 20", "5-on-3.backup, 20", "5-on-3-archive.zip, 20"})
  void cachesAndWaitingTasksOpenWholeToo(String file, int transfers, @TempDir Path directory)
      throws IOException {
    try (LocalCluster servers = open(file, directory)) {
      TestNode node = start(servers);
      node.run(StoredRailwayIT::assertWork);
      node.process().stop();
      servers.killAll();
      assertWholeAndTakesMore(servers, transfers);
    }
  }

  private LocalCluster open(String file, Path directory) throws IOException {
    if (file.equals("5-on-3.zip")) {
      LocalCluster servers = LocalCluster.launch(directory, spec.withStripes(3));
      replaceDirectories(servers, file);
      return servers;
    }
    Path source = STORED.resolve(file).toAbsolutePath();
    if (file.endsWith(".zip")) {
      source = directory.resolve("archive");
      unzip(file, source);
    }
    String port = "--port=" + Ports.free(3);
    Program.oneheap(
            directory, "restore", source.toString(), "--dir=new", "--local", "--stripes=1", port)
        .finish()
        .succeeded();
    return LocalCluster.open(directory.resolve("new"), spec);
  }

  private static void assertWork(Heap heap) throws Exception {
    StoredWork work = heap.root("work", () -> null);
    assertThat(work.name).isEqualTo("Coast line");
    assertThat(work.route()).isEqualTo("York-Hull");
    assertThat(StoredWork.fares(heap)).containsExactly(Map.entry("York-Hull", 12));
    assertThat(work.once.isDone()).isFalse();

    heap.executor("later");

    assertThat(work.once.get()).isOne();
    assertThat(Await.within(Duration.ofMinutes(1), () -> work.periodicRuns.get() > 1)).isTrue();
    assertThat(work.cancelled.isCancelled()).isTrue();
    assertThat(work.distant.cancel(false)).isTrue();
    assertThat(work.periodic.cancel(false)).isTrue();
    assertThat(work.onceRuns).hasValue(1);
    assertThat(work.unwantedRuns).hasValue(0);
  }

  record NewKey(int number) {}

  /** A node adds to the type table as it first uses a class, which a full store refuses. */
  @Test
  void aBackupOpensWholeInAFullStore(@TempDir Path directory) {
    ClusterSpec small = spec.withSize(1).withArguments(server -> List.of("--capacity=16m"));
    LocalCluster.restore(directory, small, STORED.resolve("3.backup"), (done, total) -> {});
    try (LocalCluster servers = LocalCluster.open(directory, small)) {
      start(servers)
          .run(
              heap -> {
                Map<Object, String> filler = heap.root("filler", () -> new ConcurrentHashMap<>());
                assertThatThrownBy(
                        () ->
                            IntStream.range(0, 99).forEach(i -> filler.put(i, "x".repeat(1 << 20))))
                    .hasMessageContaining("full");
                assertRailway(heap, SEATS);
                assertThat(filler.get(new NewKey(1))).isNull();
              });
    }
  }

  @ParameterizedTest
  @CsvSource({"3-names.backup", "4-on-1.backup"})
  void aKeyThatIsEqualToAnOldOneWithAnotherTextIsRefusedAsTheMapGrows(
      String file, @TempDir Path directory) {
    ClusterSpec lone = spec.withSize(1);
    LocalCluster.restore(directory, lone, STORED.resolve(file), (done, total) -> {});
    try (LocalCluster servers = LocalCluster.open(directory, lone)) {
      start(servers)
          .run(
              heap -> {
                Map<LdapName, Integer> names = StoredNames.of(heap);
                assertRefused(() -> names.get(name("cn=old1")));
                assertThat(names.put(name("CN=New"), 10)).isNull();
                assertThat(names.remove(name("CN=Old1"))).isOne();
                assertThat(names.put(name("cn=old1"), 1)).isNull();
                Map<Object, Integer> any = heap.root("names", () -> null);
                any.putAll(IntStream.range(0, 1024).boxed().collect(toMap(i -> i, i -> i)));
                for (String equal : List.of("CN=Old1", "cn=old2", "cn=new")) {
                  assertRefused(() -> names.get(name(equal)));
                  assertRefused(() -> names.putAll(Map.of(name(equal), 0)));
                }
              });
    }
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("another text");
  }

  private static void assertWholeAndTakesMore(LocalCluster servers, int acknowledged) {
    TestNode first = start(servers);
    int transfers =
        first.call(
            heap -> {
              assertRailway(heap, SEATS);
              assertAccounts(heap, acknowledged);
              heap.<StoredRailway>root("railway", () -> null).sell(SEATS);
              return StoredRailway.transfer(StoredRailway.accounts(heap));
            });
    first.process().stop();

    servers.killAll();
    start(servers)
        .run(
            heap -> {
              assertRailway(heap, SEATS + 1);
              assertAccounts(heap, transfers);
            });
  }

  private static void assertAccounts(Heap heap, int acknowledged) {
    List<Account> accounts = StoredRailway.accounts(heap);
    synchronized (accounts.get(0)) {
      int transfers = accounts.get(0).transfers;
      assertThat(transfers).isGreaterThanOrEqualTo(acknowledged);
      assertThat(accounts.get(0).balance).isEqualTo(TOTAL - 5 * transfers);
      for (Account account : accounts.subList(1, accounts.size())) {
        assertThat(account.transfers).isEqualTo(transfers);
        assertThat(account.balance).isEqualTo(TOTAL + transfers);
      }
    }
  }

  private static void assertRailway(Heap heap, int seats) {
    StoredRailway railway = heap.root("railway", () -> null);
    List<Integer> numbers = IntStream.range(0, seats).boxed().toList();
    List<Integer> backwards = new ArrayList<>(numbers);
    Collections.reverse(backwards);
    numbers.forEach(number -> assertSeat(railway, number));

    assertThat(List.of(railway.bySeat, railway.byTicket, railway.byDay, railway.byPassenger))
        .allSatisfy(map -> assertThat(map).hasSize(seats));
    assertThat(List.of(railway.inOrder.values(), railway.sorted, railway.linked, railway.copied))
        .allSatisfy(each -> assertThat(each).containsExactlyElementsOf(numbers));
    assertThat(List.of(railway.backwards.values(), railway.stack))
        .allSatisfy(each -> assertThat(each).containsExactlyElementsOf(backwards));
    assertThat(railway.queues)
        .allSatisfy(queue -> assertThat(queue).containsExactlyElementsOf(numbers));
    assertThat(railway.prices.get(Fare.FLEXIBLE)).isEqualTo(BigDecimal.valueOf(100));
    assertThat(railway.sold.sum()).isEqualTo(seats);
    assertThat(railway.lock.tryLock()).isTrue();
    railway.lock.unlock();
    assertThat(railway.doors.availablePermits()).isEqualTo(3);
    assertThat(railway.opened.getTime()).isEqualTo(1234);
    assertThat(railway.values)
        .containsExactly(Optional.of(DayOfWeek.MONDAY), Set.of("a"), Map.of("b", 2L), Seat.class);
    assertThat(railway.plus.applyAsInt(2, 3)).isEqualTo(5);
    assertThat(railway.discount.getAsInt()).isEqualTo(15);
  }

  private static void assertSeat(StoredRailway railway, int number) {
    Passenger passenger = railway.passengers.get(number);
    assertThat(passenger.name).isEqualTo("p" + number);
    if (number % 2 == 1) {
      assertThat(((Member) passenger).points).isEqualTo(number);
    }
    assertThat(railway.bySeat.get(seat(number))).isSameAs(passenger);
    assertThat(railway.byTicket.get(new UUID(number, number))).isEqualTo(number);
    assertThat(railway.byDay.get(LocalDate.ofEpochDay(number))).isEqualTo(number);
    assertThat(railway.byPassenger.get(passenger)).isEqualTo(seat(number));
    assertThat(railway.plainByPassenger.get(passenger)).isEqualTo(seat(number));
    assertThat(railway.backwards.get(seat(number))).isEqualTo(number);
    assertThat(railway.taken.contains(seat(number))).isTrue();
  }

  private static TestNode start(LocalCluster servers) {
    servers.startAll();
    servers.awaitServing();
    String packages = "io.oneheap.systemtests,io.oneheap.junit";
    return CLUSTER.node(new NodeSpec(TestCluster.jvm(), packages, servers.addresses()));
  }

  private static void replaceDirectories(LocalCluster servers, String zip) throws IOException {
    servers.killAll();
    servers.servers().forEach(server -> Directories.delete(server.directory()));
    unzip(zip, servers.directory());
  }

  private static void unzip(String zip, Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(STORED.resolve(zip));
        Stream<Path> files = Files.walk(archive.getPath(""))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(file.toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
