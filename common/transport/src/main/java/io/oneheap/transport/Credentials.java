package io.oneheap.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.oneheap.protocol.net.Party;
import io.oneheap.settings.SettingsException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.PSSParameterSpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * One PEM file: a private key, its certificate, and the authorities that its holder trusts. They
 * share a file so that they change together. No message quotes the file.
 *
 * @param chain the key's certificate, then any intermediate ones
 * @param authorities the self-signed certificates
 */
public record Credentials(
    PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
  private static final int MAX_BYTES = 1 << 20;

  /** For a key that does not say how it signs. */
  private static final PSSParameterSpec PSS =
      new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1);

  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z ]+)-----([^-]*)-----END \\1-----");

  /**
   * Reads and checks a file.
   *
   * @throws SettingsException if it cannot be used
   */
  public static Credentials read(Path file) {
    return parse(file, text(file));
  }

  static String text(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      var posix = Files.getFileAttributeView(file, PosixFileAttributeView.class);
      if (posix != null
          && posix.readAttributes().permissions().contains(PosixFilePermission.OTHERS_READ)) {
        throw new SettingsException(
            file + " holds a private key, but every user can read it. Run chmod 600 on it.");
      }
      return new String(in.readNBytes(MAX_BYTES), ISO_8859_1);
    } catch (NoSuchFileException e) {
      throw new SettingsException(
          file + " does not exist. Copy it from where `oneheap init` made the credentials.");
    } catch (IOException e) {
      throw new SettingsException("Cannot read " + file + " (" + e + ").");
    }
  }

  static Credentials parse(Path file, String text) {
    try {
      byte[] key = null;
      List<X509Certificate> chain = new ArrayList<>();
      List<X509Certificate> authorities = new ArrayList<>();
      for (Matcher block = BLOCK.matcher(text); block.find(); ) {
        byte[] der = Base64.getMimeDecoder().decode(block.group(2));
        if (block.group(1).equals("PRIVATE KEY")) {
          key = der;
        } else if (block.group(1).equals("CERTIFICATE")) {
          var one =
              (X509Certificate)
                  CertificateFactory.getInstance("X.509")
                      .generateCertificate(new ByteArrayInputStream(der));
          boolean isRoot = one.getSubjectX500Principal().equals(one.getIssuerX500Principal());
          if (isRoot) {
            authorities.add(one);
          }
          if (!isRoot || chain.isEmpty()) {
            chain.add(one);
          }
        }
      }
      if (key == null || authorities.isEmpty()) {
        throw new SettingsException(
            file
                + " must hold an unencrypted PKCS #8 key (BEGIN PRIVATE KEY), its certificate, and"
                + " then the authority's certificate.");
      }
      return new Credentials(
          keyOf(chain.get(0), key), List.copyOf(chain), List.copyOf(authorities));
    } catch (SettingsException e) {
      throw e;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new SettingsException(
          file + " is damaged, or its key is not its first certificate's. Copy it again.");
    }
  }

  private static PrivateKey keyOf(X509Certificate certificate, byte[] encoded)
      throws GeneralSecurityException {
    String algorithm = certificate.getPublicKey().getAlgorithm();
    PrivateKey key =
        KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    Signature proof =
        Signature.getInstance(
            switch (algorithm) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> algorithm;
            });
    if (algorithm.equals("RSASSA-PSS") && key instanceof RSAKey rsa) {
      proof.setParameter(Objects.requireNonNullElse(rsa.getParams(), PSS));
    }
    proof.initSign(key);
    proof.update((byte) 0); // Java 17's EdDSA cannot verify an empty message.
    byte[] signed = proof.sign();
    proof.initVerify(certificate.getPublicKey());
    proof.update((byte) 0);
    if (!proof.verify(signed)) {
      throw new GeneralSecurityException();
    }
    return key;
  }

  public X509Certificate certificate() {
    return chain.get(0);
  }

  /** Returns whichever ends first: its own certificate, an intermediate one, or their root. */
  X509Certificate firstToEnd() {
    Comparator<X509Certificate> byEnd = Comparator.comparing(X509Certificate::getNotAfter);
    X500Principal rootName = chain.get(chain.size() - 1).getIssuerX500Principal();
    Optional<X509Certificate> root =
        authorities.stream()
            .filter(one -> one.getSubjectX500Principal().equals(rootName))
            .max(byEnd);
    return Stream.concat(chain.stream(), root.stream()).min(byEnd).orElseThrow();
  }

  /** Returns the role that a certificate names as its organisational unit, if it names just one. */
  static @Nullable Party partyOf(X509Certificate certificate) {
    List<Party> named = new ArrayList<>();
    try {
      for (Rdn part : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        for (Party party : Party.values()) {
          if (part.equals(new Rdn("OU", party.label()))) {
            named.add(party);
          }
        }
      }
    } catch (InvalidNameException e) {
      return null;
    }
    return named.size() == 1 ? named.get(0) : null;
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    X509Certificate first = firstToEnd();
    return "certificate %x, signed by \"%s\" and valid until %s%s; authorities trusted: %d"
        .formatted(
            certificate().getSerialNumber(),
            certificate().getIssuerX500Principal(),
            first.getNotAfter().toInstant(),
            first.equals(certificate())
                ? ""
                : ", when \"" + first.getSubjectX500Principal() + "\" ends",
            authorities.size());
  }
}
