package io.oneheap.systemtests.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.linesOf;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.Ports;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.transport.Credentials;
import java.io.ByteArrayOutputStream;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x509.Certificate;
import org.bouncycastle.jce.provider.X509CertificateObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Callers that a server with TLS must turn away, and outlive. */
class HostileCallersIT {
  private final int http = Ports.free(1);

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec ->
              spec.withTls(true)
                  .withStripes(1)
                  .withSize(1)
                  .withArguments(index -> List.of("--http=127.0.0.1:" + http)));

  @Test
  void aCertificateThatOverflowsTheParserCostsOnlyItsLink() throws Exception {
    LocalCluster servers = cluster.servers();
    Credentials own = Credentials.read(servers.directory().resolve("credentials/operator.pem"));
    SocketFactory sockets = contextShowing(nestedExtension(own), own).getSocketFactory();
    LocalServer server = servers.server(0);

    for (int port : List.of(server.address().port(), http)) {
      long before = overflowsOf(server);
      try (SSLSocket link = (SSLSocket) sockets.createSocket(Ports.HOST, port)) {
        catchIOException(link::startHandshake);
        assertThat(Await.within(Duration.ofMinutes(1), () -> overflowsOf(server) > before))
            .isTrue();
      }
      servers.awaitServing();
    }
    assertThat(server.log()).content().doesNotContain("must stop");
  }

  private static long overflowsOf(LocalServer server) {
    return linesOf(server.log()).stream().filter(line -> line.contains("StackOverflow")).count();
  }

  /** Returns a certificate whose one extension is 7,800 octet strings, each inside the next. */
  private static byte[] nestedExtension(Credentials own) throws Exception {
    byte[] octets = element(0x04);
    for (int i = 0; i < 7_800; i++) {
      octets = element(0x24, octets);
    }
    HexFormat hex = HexFormat.of();
    byte[] algorithm = hex.parseHex("300a06082a8648ce3d040302");
    byte[] name = own.certificate().getSubjectX500Principal().getEncoded();
    byte[] time = element(0x17, "250101000000Z".getBytes(US_ASCII));
    byte[] body =
        element(
            0x30,
            hex.parseHex("a003020102020101"),
            algorithm,
            name,
            element(0x30, time, time),
            name,
            own.certificate().getPublicKey().getEncoded(),
            element(0xa3, element(0x30, element(0x30, hex.parseHex("06032a0304"), octets))));
    return element(0x30, body, algorithm, hex.parseHex("03020000"));
  }

  private static byte[] element(int tag, byte[]... parts) {
    int length = Stream.of(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(tag);
    if (length >= 256) {
      out.write(0x82);
      out.write(length >> 8);
    } else if (length >= 128) {
      out.write(0x81);
    }
    out.write(length);
    Stream.of(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }

  @SuppressWarnings("deprecation") // The one certificate class at hand that can be extended.
  private static SSLContext contextShowing(byte[] encoded, Credentials own) throws Exception {
    X509Certificate malformed =
        new X509CertificateObject(Certificate.getInstance(own.certificate().getEncoded())) {
          @Override
          public byte[] getEncoded() {
            return encoded;
          }

          @Override
          public PublicKey getPublicKey() {
            return own.certificate().getPublicKey();
          }
        };
    char[] password = "test".toCharArray();
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("own", own.key(), password, new X509Certificate[] {malformed});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    store.deleteEntry("own");
    store.setCertificateEntry("authority", own.authorities().get(0));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
