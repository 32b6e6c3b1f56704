package io.oneheap.systemtests.basics;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.CredentialFiles;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.server.StatusClient;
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
import java.util.List;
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

/** A cluster set up as docs/security.md says, and the mistakes that its users can make. */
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
    assertThat(tickets("-Doneheap.config=etc/oneheap.conf").succeeded().out())
        .contains("Sold ticket");
    assertThat(oneheap("status", CONFIG).succeeded().out()).contains("active", "mirror");
    for (String name : List.of("authority", "server", "application", "operator")) {
      assertThat(Files.getPosixFilePermissions(credentials.resolve(name + ".pem")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(oneheap("init", CONFIG).err()).contains("holds credentials");
  }

  @ParameterizedTest
  @CsvSource({
    "APPLICATION,SERVER",
    "APPLICATION,OPERATOR",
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
  void metricsAreForOperators() throws Exception {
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
  void plainTextAgainstTlsIsNamedOnBothSides() {
    String plain = "--servers=" + addresses.get(0);
    assertThat(oneheap("status", plain).out()).contains("it uses TLS, and this side has no");
    assertThat(
            tickets("-Doneheap.servers=" + addresses.get(0), "-Doneheap.connect.timeout=3s").err())
        .contains("it uses TLS, and this side has no");
    assertThat(oneheap("status", CONFIG).out()).contains("failed: it uses plain text");
  }

  @Test
  void tlsAgainstPlainTextIsNamed() {
    Address plain = new Address(Ports.HOST, Ports.free(1));
    oneheap("init", "--dir=plain").succeeded();
    SERVERS.add(Program.oneheap(home, "server", "--servers=" + plain, "--index=0", "--dir=plain"));
    assertThat(
            Await.within(
                PATIENCE,
                () ->
                    oneheap("status", CONFIG, "--servers=" + plain)
                        .out()
                        .contains("it uses plain text")))
        .isTrue();
    assertThat(
            tickets(
                    "-Doneheap.config=etc/oneheap.conf",
                    "-Doneheap.servers=" + plain,
                    "-Doneheap.connect.timeout=3s")
                .err())
        .contains("it uses plain text, and this side uses TLS");
  }

  @Test
  void anotherClustersCredentialsAreNamed() {
    new CredentialFiles(home.resolve("other")).create(addresses, Duration.ofDays(90));

    assertThat(oneheap("status", CONFIG, "--credentials=other").out())
        .contains("an authority that other/operator.pem does not trust");
    assertThat(
            tickets(
                    "-Doneheap.config=etc/oneheap.conf",
                    "-Doneheap.credentials=other",
                    "-Doneheap.connect.timeout=5s")
                .err())
        .contains("an authority that other/application.pem does not trust");
  }

  @Test
  void aMisplacedOrExposedKeyAndAMisspeltPropertyStopANodeAtOnce() throws IOException {
    Path wrong = Files.createDirectory(home.resolve("wrong")).resolve("application.pem");
    String servers = "-Doneheap.config=etc/oneheap.conf";
    Files.copy(credentials.resolve("operator.pem"), wrong);
    assertThat(tickets(servers, "-Doneheap.credentials=wrong").err()).contains("OU=application");

    Files.setPosixFilePermissions(wrong, PosixFilePermissions.fromString("rw-r--r--"));
    assertThat(tickets(servers, "-Doneheap.credentials=wrong").err()).contains("chmod 600");

    assertThat(tickets(servers, "-Doneheap.timout=1s").err())
        .contains("HeapSetupException", "Did you mean -Doneheap.timeout?");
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

  private static Outcome tickets(String... options) {
    Stream<String> program =
        Stream.of(
            "-XX:TieredStopAtLevel=1",
            "-javaagent:" + AGENT + "=packages=tickets",
            "-cp",
            AGENT,
            Program.ROOT.resolve("examples/tickets/Tickets.java").toString());
    return Program.java(home, Stream.concat(Stream.of(options), program).toArray(String[]::new))
        .finish();
  }
}
