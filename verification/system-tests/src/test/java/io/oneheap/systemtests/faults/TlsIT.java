package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.admin.client.StatusClient;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.CredentialFiles;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with TLS on every link, through faults and changes of its credentials. */
class TlsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.withTls(true));
  @TempDir Path scratch;

  @Test
  void aFailoverAndABlankDiskLoseNothing() throws IOException {
    // Keys are then replaced in mid-link every 64 KB, and not every 128 GB.
    Path limits = scratch.resolve("limits");
    Files.writeString(limits, "jdk.tls.keyLimits=AES/GCM/NoPadding KeyUpdate 2^16");
    TestNode node = cluster.node("-Djava.security.properties=" + limits);
    Traffic traffic = Traffic.start(node);
    node.run(heap -> heap.root("large", TlsIT::noise));

    LocalServer active = cluster.servers().active();
    active.wipe();
    node.run(heap -> Tally.of(heap, "after").add(1));
    active.start();
    cluster.servers().awaitServing();

    assertThat(traffic.stop()).isPositive();
    for (var reader :
        List.of(cluster.node(), cluster.node("-Djsse.SSLEngine.acceptLargeFragments=true"))) {
      assertThat(
              reader.<Integer>call(heap -> Arrays.hashCode(heap.root("large", () -> new byte[0]))))
          .isEqualTo(Arrays.hashCode(noise()));
    }
  }

  @Test
  void theAuthorityIsReplacedUnderLoadAndTheOldCredentialsStopWorking() throws IOException {
    LocalCluster servers = cluster.servers();
    Traffic traffic = Traffic.start(cluster.node());
    Path beforeRotation = copyOfCredentials();
    rotate("add-authority");
    awaitInEveryLog("Reloaded", 1);
    Path stale = copyOfCredentials();
    TestNode forgotten = cluster.node("-Doneheap.credentials=" + stale, "-Doneheap.timeout=1s");
    forgotten.run(heap -> Tally.of(heap, "forgotten").add(1));
    assertThat(Program.oneheap(scratch, "rotate", "drop-authority", config()).finish().err())
        .contains("still signed by the old authority");

    rotate("certificates");
    awaitInEveryLog("Reloaded", 2);
    Path beforeLastStep = copyOfCredentials();
    rotate("drop-authority");
    awaitInEveryLog("Reloaded", 3);
    for (Path old : List.of(beforeRotation, stale, beforeLastStep)) {
      assertRotationIsRefusedIn(old);
    }

    await(() -> failureOf(forgotten).contains("refused the certificate"));
    servers.awaitServing();
    cluster.node().run(heap -> Tally.of(heap, "new").add(1));
    assertThat(traffic.stop()).isPositive();
    try (Stream<Path> files = Files.list(servers.directory())) {
      String key = Files.readAllLines(credentials().resolve("server.pem")).get(2);
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .isNotEmpty()
          .allSatisfy(log -> assertThat(log).content().doesNotContain("PRIVATE", key));
    }
  }

  @Test
  void aDamagedOrExpiredCertificateIsNamedAndItsRenewalNeedsNoRestart() throws IOException {
    LocalServer server = cluster.servers().server(0);
    Traffic traffic = Traffic.start(cluster.node());

    Files.writeString(credentials().resolve("server.pem"), "-----BEGIN PRIVATE KEY-----\nhalf");
    await(() -> warnings(server).contains("read before are still in use"));

    CredentialFiles brief = new CredentialFiles(copyOfCredentials());
    brief.renew(List.of(server.address()), Duration.ofSeconds(6));
    Security lapsing = Security.tls(brief.directory(), Party.OPERATOR);
    Files.move(
        brief.directory().resolve("server.pem"),
        credentials().resolve("server.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    await(() -> warnings(server).contains("is valid only until"));
    await(() -> catchThrowable(() -> ask(server.address(), cluster.servers().security())) != null);
    assertThatThrownBy(() -> ask(server.address(), cluster.servers().security()))
        .hasMessageContainingAll("its certificate expired at", "oneheap rotate certificates");

    rotate("certificates");
    cluster.servers().awaitServing();
    assertThatThrownBy(() -> ask(server.address(), lapsing))
        .hasMessageContaining("operator.pem, which expired at");
    assertThatThrownBy(() -> Security.tls(brief.directory(), Party.OPERATOR))
        .hasMessageContaining("operator.pem expired at");
    assertThat(traffic.stop()).isPositive();
  }

  private static byte[] noise() {
    byte[] bytes = new byte[3 << 20];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static void ask(Address server, Security security) throws IOException {
    StatusClient.ask(server, security, PATIENCE);
  }

  private static String warnings(LocalServer server) {
    return server.status().map(status -> status.warnings().toString()).orElse("");
  }

  private static String failureOf(TestNode node) {
    try {
      node.run(heap -> Tally.of(heap, "forgotten").add(1));
      return "";
    } catch (RuntimeException e) {
      return e.getMessage();
    }
  }

  private void rotate(String step) {
    Program.oneheap(scratch, "rotate", step, config()).finish().succeeded();
  }

  private void assertRotationIsRefusedIn(Path old) throws IOException {
    Path file = old.resolve("cluster.properties");
    Files.writeString(
        file, read(cluster.servers().file()).replaceAll("(?m)^(.*credentials *=).*$", "$1" + old));
    String before = read(old.resolve("server.pem"));
    assertThat(
            Program.oneheap(scratch, "rotate", "certificates", "--config=" + file).finish().err())
        .contains("Nothing was changed", "old copy");
    assertThat(old.resolve("server.pem")).hasContent(before);
  }

  private String config() {
    return "--config=" + cluster.servers().file();
  }

  private Path credentials() {
    return cluster.servers().directory().resolve("credentials");
  }

  private Path copyOfCredentials() throws IOException {
    Path copy = Files.createTempDirectory(scratch, "credentials");
    for (String name : List.of("authority.pem", "application.pem", "server.pem")) {
      Files.copy(credentials().resolve(name), copy.resolve(name));
    }
    return copy;
  }

  private void awaitInEveryLog(String text, int times) {
    for (LocalServer server : cluster.servers().servers()) {
      await(() -> read(server.log()).lines().filter(line -> line.contains(text)).count() >= times);
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Await.within(PATIENCE, condition)).isTrue();
  }
}
