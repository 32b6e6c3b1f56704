package promises.run;

import static promises.run.Shell.dir;
import static promises.run.Shell.holds;
import static promises.run.Shell.now;
import static promises.run.Shell.setting;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** The cluster's certificates. Each party has a copy of its own file, as on its own machine. */
final class Credentials {
  static final boolean USED = !setting("TLS", "").isEmpty();

  /** The run's way to the servers' HTTP ports, or null in plain text. */
  static volatile SSLSocketFactory operator;

  /** One line of each private key that there has been. */
  private static final Set<String> secrets = new TreeSet<>();

  static Path master() {
    return dir.resolve("credentials");
  }

  static Path original(String role) {
    return master().resolve(role + ".pem");
  }

  static Path copyOf(Party party) {
    return dir.resolve("credentials-" + party.group).resolve(party.role() + ".pem");
  }

  /** Gives the party its latest file, and returns the directory of that. */
  static Path handTo(Party party) throws IOException {
    Path original = original(party.role()), copy = copyOf(party);
    if (Files.exists(copy)) {
      Files.write(copy, Files.readAllBytes(original)); // In place, as cp does.
    } else {
      Files.createDirectories(copy.getParent());
      Files.copy(original, copy, StandardCopyOption.COPY_ATTRIBUTES);
    }
    return copy.getParent();
  }

  /** Takes up the files that {@code init} or {@code rotate} has just made. */
  static void adopt() throws IOException, GeneralSecurityException {
    operator = sockets("operator");
    for (String role : List.of("server", "application", "operator", "authority")) {
      secrets.add(key(role).lines().skip(1).findFirst().orElseThrow());
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(original(role)));
      holds("keys-private", mode.equals("rw-------"), now(), role + ".pem has the mode " + mode);
    }
  }

  /** The log of commands has their command lines too. */
  static void searchLogs() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).toList()) {
        String text = Files.readString(log, StandardCharsets.ISO_8859_1);
        holds(
            "keys-private", secrets.stream().noneMatch(text::contains), now(), log + " has a key");
      }
    }
  }

  private static String key(String role) throws IOException {
    return Files.readString(original(role)).split("-----(BEGIN|END) PRIVATE KEY-----")[1].strip();
  }

  /** The role's own certificate, and then the authorities that it trusts. */
  static List<? extends Certificate> certificates(String role)
      throws IOException, GeneralSecurityException {
    String text = Files.readString(original(role));
    byte[] all = text.substring(text.indexOf("-----BEGIN CERTIFICATE")).getBytes();
    return List.copyOf(
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(all)));
  }

  /** A client with the role's present certificate, or with none if the role is null. */
  static SSLSocketFactory sockets(String role) throws IOException, GeneralSecurityException {
    KeyStore own = emptyStore(), trusted = emptyStore();
    if (role != null) {
      PKCS8EncodedKeySpec key = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key(role)));
      own.setKeyEntry(
          role,
          KeyFactory.getInstance("EC").generatePrivate(key),
          new char[0],
          new Certificate[] {certificates(role).get(0)});
    }
    for (Certificate authority : certificates("operator").stream().skip(1).toList()) {
      trusted.setCertificateEntry("authority" + trusted.size(), authority);
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(own, new char[0]);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }

  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
