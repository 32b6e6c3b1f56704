package io.oneheap.cluster;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.transport.Credentials;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes keys and signs certificates. */
final class Authority {
  /** Certificates start this long ago, for machines whose clocks are behind. */
  private static final Duration SKEW = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private Authority() {}

  /** Returns a new authority, whose name no other has. It also trusts the {@code earlier} ones. */
  static Credentials create(List<X509Certificate> earlier) {
    try {
      KeyPair keys = newKeys();
      var name =
          new X500Principal("CN=OneHeap authority %012x".formatted(RANDOM.nextLong() >>> 16));
      X509v3CertificateBuilder draft =
          draft(name, name, keys, Instant.now().plus(CredentialFiles.AUTHORITY_LIFE))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      X509Certificate own = sign(draft, keys.getPrivate());
      return new Credentials(
          keys.getPrivate(),
          List.of(own),
          Stream.concat(Stream.of(own), earlier.stream()).toList());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new ClusterException("Could not make an authority", e);
    }
  }

  /** A server's certificate also names the hosts, for browsers and other clients that check. */
  static Credentials issue(Credentials authority, Party party, List<Address> servers, Instant end) {
    X509Certificate issuer = authority.certificate();
    if (end.isAfter(issuer.getNotAfter().toInstant())) {
      throw new ClusterException(
          "The authority is valid only until %s. Choose a shorter --valid-for, or replace it with `oneheap rotate add-authority`."
              .formatted(issuer.getNotAfter().toInstant()));
    }
    try {
      KeyPair keys = newKeys();
      var name = new X500Principal("CN=OneHeap " + party.label() + ",OU=" + party.label());
      KeyPurposeId[] purposes =
          party == Party.SERVER
              ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
              : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder draft =
          draft(issuer.getSubjectX500Principal(), name, keys, end)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
      if (party == Party.SERVER) {
        draft.addExtension(Extension.subjectAlternativeName, false, namesOf(servers));
      }
      return new Credentials(
          keys.getPrivate(), List.of(sign(draft, authority.key())), authority.authorities());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new ClusterException("Could not make a certificate", e);
    }
  }

  private static GeneralNames namesOf(List<Address> servers) {
    return new GeneralNames(
        Stream.concat(servers.stream().map(Address::host), Stream.of("localhost", "127.0.0.1"))
            .map(host -> host.replaceAll("[\\[\\]]", ""))
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Instant end)
      throws GeneralSecurityException, IOException {
    Date start = Date.from(Instant.now().minus(SKEW));
    return new JcaX509v3CertificateBuilder(
            issuer, new BigInteger(127, RANDOM), start, Date.from(end), subject, keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
