package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import io.oneheap.transport.Credentials;
import io.oneheap.transport.Security;
import io.oneheap.transport.SocketNetwork;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An authority is replaced while a link is open under it. Either the new one has the same name, or
 * the peer has added the new one to the chain that it shows.
 */
@Timeout(60)
class RevokedAuthorityTest implements Connection.Listener {
  private final Credentials old = Authority.create(List.of());
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLinkCloses(boolean showsNewAuthority) throws Exception {
    Credentials successor = showsNewAuthority ? Authority.create(List.of()) : namesakeOf(old);
    Credentials node = issue(old, Party.APPLICATION);
    List<X509Certificate> shown =
        showsNewAuthority ? List.of(node.certificate(), successor.certificate()) : node.chain();
    Address address = new Address("127.0.0.1", Ports.free(1));
    installServerUnder(old);
    try (var server = new SocketNetwork("server", 1, Security.tls(directory, Party.SERVER))) {
      server.listen(address, this);
      try (var link =
          (SSLSocket)
              contextOf(node, shown)
                  .getSocketFactory()
                  .createSocket(address.host(), address.port())) {
        link.startHandshake();
        assertThat(events.take()).isEqualTo("opened");
        installServerUnder(successor);
        assertThat(events.take()).isEqualTo("closed");
      }
    }
  }

  private static Credentials issue(Credentials authority, Party party) {
    return Authority.issue(authority, party, List.of(), Instant.now().plusSeconds(3600));
  }

  private static Credentials namesakeOf(Credentials authority) throws Exception {
    X509Certificate model = authority.certificate();
    X500Principal name = model.getSubjectX500Principal();
    Credentials keys = Authority.create(List.of());
    X509CertificateHolder signed =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                model.getNotBefore(),
                model.getNotAfter(),
                name,
                keys.certificate().getPublicKey())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.key()));
    List<X509Certificate> own = List.of(new JcaX509CertificateConverter().getCertificate(signed));
    return new Credentials(keys.key(), own, own);
  }

  private void installServerUnder(Credentials authority) throws Exception {
    Credentials server = issue(authority, Party.SERVER);
    Path draft = Files.createTempFile(directory, "server", null);
    try (PemWriter pem = new PemWriter(Files.newBufferedWriter(draft))) {
      pem.writeObject(new PemObject("PRIVATE KEY", server.key().getEncoded()));
      pem.writeObject(new PemObject("CERTIFICATE", server.certificate().getEncoded()));
      pem.writeObject(new PemObject("CERTIFICATE", authority.certificate().getEncoded()));
    }
    Files.move(draft, directory.resolve(Party.SERVER.fileName()), StandardCopyOption.ATOMIC_MOVE);
  }

  private SSLContext contextOf(Credentials node, List<X509Certificate> shown) throws Exception {
    char[] password = "test".toCharArray();
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("node", node.key(), password, shown.toArray(X509Certificate[]::new));
    store.setCertificateEntry("authority", old.certificate());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  @Override
  public void opened(Connection connection) {
    events.add("opened");
  }

  @Override
  public void received(Connection connection, byte[] frame) {}

  @Override
  public void closed(Connection connection) {
    events.add("closed");
  }
}
