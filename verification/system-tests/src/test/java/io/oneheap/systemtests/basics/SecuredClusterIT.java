package io.oneheap.systemtests.basics;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.admin.client.StatusClient;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.CredentialFiles;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import io.oneheap.transport.Security;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A cluster set up as docs/operating/security.md says, and the mistakes that its users can make.
 */
class SecuredClusterIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String AGENT = NodeSpec.agentJar().toString();
  private static final String CONFIG = "--config=etc/oneheap.conf";
  private static final List<Program> SERVERS = new ArrayList<>();

  @TempDir static Path home;
  private static Path credentials;
  private static List<Address> addresses;
  private static int httpPort;

  @BeforeAll
  static void initAndStartTheServersInAnyOrder() {
    int port = Ports.free(4);
    httpPort = port + 3;
    String servers = "localhost:%d,127.0.0.2:%d,127.0.0.3:%d".formatted(port, port + 1, port + 2);
    addresses = Address.parseAll(servers);
    credentials = home.resolve("etc/credentials");
    oneheap("init", CONFIG, "--servers", servers, "--dir", "disk-0").succeeded();

    SERVERS.add(Program.oneheap(home, "server", CONFIG, "--index=2", "--dir=disk-2"));
    SERVERS.add(Program.oneheap(home, "server", CONFIG, "--index=1", "--dir=disk-1"));
    SERVERS.add(
        Program.oneheap(home, "server", CONFIG, "--index=0", "--http=127.0.0.1:" + httpPort));
    Security operator = Security.tls(credentials, Party.OPERATOR);
    assertThat(Await.within(PATIENCE, () -> addresses.stream().allMatch(a -> inStep(a, operator))))
        .isTrue();
  }

  @AfterAll
  static void stop() {
    SERVERS.forEach(Program::close);
  }

  @Test
  void oneFileServesNodesAndCommands() throws IOException {
    Program node = tickets();
    node.awaitOutput("Sold ticket");
    oneheap("locks", CONFIG).succeeded();
    oneheap("switchover", CONFIG).succeeded();
    oneheap("backup", CONFIG, "heap.backup").succeeded();
    node.finish().succeeded();
    assertThat(oneheap("status", CONFIG).succeeded().out()).contains("active", "mirror");
    for (String name : List.of("authority", "server", "application", "operator", "monitor")) {
      assertThat(Files.getPosixFilePermissions(credentials.resolve(name + ".pem")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(oneheap("init", CONFIG).err()).contains("holds credentials");
  }

  @ParameterizedTest
  @CsvSource({"application,operator", "operator,application"})
  void aChangeNeedsBothTheOperatorsAndTheApplicationsCredentials(String has, String lacks)
      throws IOException {
    Path own = Files.createDirectory(home.resolve("only-" + has));
    Files.copy(credentials.resolve(has + ".pem"), own.resolve(has + ".pem"));
    Outcome refused = oneheap("remove", "any", "--key=k", "--yes", CONFIG, "--credentials=" + own);
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).contains(lacks + ".pem");
  }

  @ParameterizedTest
  @CsvSource({
    "APPLICATION,SERVER",
    "APPLICATION,OPERATOR",
    "MONITOR,NODE",
    "MONITOR,SERVER",
    "MONITOR,STRIPE",
    "MONITOR,OPERATOR",
    "OPERATOR,SERVER",
    "OPERATOR,NODE",
    "SERVER,NODE"
  })
  void aCertificateServesOnlyItsRole(Party holder, Greeting claim) throws IOException {
    try (Socket socket = Security.tls(credentials, holder).connect(addresses.get(1), 30_000)) {
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(claim.frame().length);
      out.write(claim.frame());

      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .endsWith("the " + holder.label() + "'s certificate does not allow a link as " + claim);
    }
  }

  @Test
  void metricsAreForMonitorsAndOperators() throws Exception {
    assertThat(metrics(Security.tls(credentials, Party.MONITOR).context())).isEqualTo(200);
    assertThat(metrics(Security.tls(credentials, Party.OPERATOR).context())).isEqualTo(200);
    assertThat(metrics(Security.tls(credentials, Party.APPLICATION).context())).isEqualTo(403);
    assertThatThrownBy(() -> metrics(trustingWithNoCertificate())).isInstanceOf(IOException.class);
  }

  @Test
  void aCallerWithNoCertificateIsRefused() throws Exception {
    Address server = addresses.get(1);
    try (Socket socket =
        trustingWithNoCertificate().getSocketFactory().createSocket(server.host(), server.port())) {
      socket.setSoTimeout(30_000);
      assertThatThrownBy(socket.getInputStream()::read)
          .isInstanceOf(SSLException.class)
          .hasMessageContaining("Received fatal alert");
    }
  }

  @Test
  void eachMismatchIsNamedToNodesAndCommands() {
    Address plain = new Address(Ports.HOST, Ports.free(1));
    oneheap("init", "--dir=plain").succeeded();
    SERVERS.add(Program.oneheap(home, "server", "--servers=" + plain, "--index=0", "--dir=plain"));
    new CredentialFiles(home.resolve("other")).create(addresses, Duration.ofDays(90));
    assertThat(Await.within(PATIENCE, () -> inStep(plain, Security.LOOPBACK))).isTrue();
    Map<String, String> causes =
        Map.of(
            "credentials=none",
            "it uses TLS, and this side has no credentials",
            "servers=" + plain,
            "it uses plain text, and this side uses TLS",
            "credentials=other",
            "an authority that other/");

    Map<Program, String> nodes = new HashMap<>();
    causes.forEach(
        (setting, cause) -> {
          nodes.put(tickets("-Doneheap." + setting, "-Doneheap.connect.timeout=5s"), cause);
          assertThat(oneheap("status", CONFIG, "--" + setting).out()).contains(cause);
        });
    assertThat(oneheap("status", CONFIG).out())
        .contains("failed: it uses plain text", "failed: it refused the certificate");
    nodes.forEach((node, cause) -> assertThat(node.finish().err()).contains(cause));
  }

  @Test
  void aMisplacedOrExposedKeyAndAMisspeltPropertyStopANodeAtOnce() throws IOException {
    Path wrong = Files.createDirectory(home.resolve("wrong")).resolve("application.pem");
    Files.copy(credentials.resolve("operator.pem"), wrong);
    Path open = Files.createDirectory(home.resolve("open")).resolve("application.pem");
    Files.copy(credentials.resolve("application.pem"), open);
    Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rw-r--r--"));

    Map.of(
            tickets("-Doneheap.credentials=wrong"), "must hold a certificate with OU=application",
            tickets("-Doneheap.credentials=open"), "Run chmod 600",
            tickets("-Doneheap.timout=1s"), "Did you mean -Doneheap.timeout?")
        .forEach(
            (node, cause) -> assertThat(node.finish().err()).contains("HeapSetupException", cause));
  }

  private static SSLContext trustingWithNoCertificate() throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (var in = Files.newInputStream(credentials.resolve("trusted.crt"))) {
      store.setCertificateEntry(
          "a", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  private static int metrics(SSLContext context) throws IOException, InterruptedException {
    URI page = URI.create("https://127.0.0.1:" + httpPort + "/metrics");
    return HttpClient.newBuilder()
        .sslContext(context)
        .build()
        .send(HttpRequest.newBuilder(page).timeout(PATIENCE).build(), BodyHandlers.discarding())
        .statusCode();
  }

  private static boolean inStep(Address server, Security security) {
    try {
      return StatusClient.ask(server, security, PATIENCE).isInStep();
    } catch (IOException notYetListening) {
      return false;
    }
  }

  private static Outcome oneheap(String... arguments) {
    return Program.oneheap(home, arguments).finish();
  }

  private static Program tickets(String... options) {
    Stream<String> program =
        Stream.of(
            "-XX:TieredStopAtLevel=1",
            "-Doneheap.config=etc/oneheap.conf",
            "-javaagent:" + AGENT + "=packages=tickets",
            "-cp",
            AGENT,
            Program.ROOT.resolve("examples/tickets/Tickets.java").toString());
    return Program.java(home, Stream.concat(Stream.of(options), program).toArray(String[]::new));
  }
}
