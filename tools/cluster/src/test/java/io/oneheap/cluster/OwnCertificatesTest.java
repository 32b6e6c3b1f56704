package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.transport.Credentials;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.Base64;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credentials that OneHeap did not make. */
class OwnCertificatesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"RSA", "RSASSA-PSS", "EC", "Ed25519", "Ed448"})
  void aKeyOfEachKindIsTakenOnlyWithItsOwnCertificate(String kind) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance(kind).generateKeyPair();
    assertThat(Credentials.read(file(keys.getPrivate(), keys.getPublic())).key())
        .isEqualTo(keys.getPrivate());

    PublicKey other = KeyPairGenerator.getInstance(kind).generateKeyPair().getPublic();
    Path mixed = file(keys.getPrivate(), other);
    assertThatThrownBy(() -> Credentials.read(mixed)).hasMessageContaining("its key is not");
  }

  private Path file(PrivateKey key, PublicKey certified) throws Exception {
    var name = new X500Principal("OU=server");
    PrivateKey signer = KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate();
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, new Date(0), new Date(1_000), name, certified)
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))
            .getEncoded();
    return Files.writeString(
        Files.createTempFile(directory, "server", ".pem"),
        block("PRIVATE KEY", key.getEncoded()) + block("CERTIFICATE", certificate));
  }

  private static String block(String label, byte[] content) {
    return "-----BEGIN %1$s-----%n%2$s%n-----END %1$s-----%n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(content));
  }
}
