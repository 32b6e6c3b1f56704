package io.oneheap.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.transport.Credentials;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/**
 * The directory in which a cluster's credentials are made: a file for each role, and one for the
 * authority. Each file is replaced in one step, and a command that was cut short can be run again.
 */
public record CredentialFiles(Path directory) {
  public static final Duration DEFAULT_LIFE = Duration.ofDays(730);
  public static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);

  private static final String AUTHORITY = "authority.pem";
  private static final String TRUSTED = "trusted.crt";

  /** Returns whether the directory holds any key. */
  public boolean exist() {
    return Stream.concat(Stream.of(AUTHORITY), Stream.of(Party.values()).map(Party::fileName))
        .anyMatch(name -> Files.exists(directory.resolve(name)));
  }

  public void create(List<Address> servers, Duration life) {
    if (exist()) {
      throw new ClusterException(directory + " holds credentials. `oneheap rotate` renews them.");
    }
    Credentials authority = Authority.create(List.of());
    List<Credentials> issued = issue(authority, servers, life);
    writeAuthority(authority);
    write(issued);
  }

  /** Gives each role a new key, and a certificate from the newest authority. */
  public void renew(List<Address> servers, Duration life) {
    write(issue(authority(), servers, life));
  }

  /**
   * Makes an authority that every role trusts beside the earlier ones, and that signs from now on.
   * It is always new, since any earlier one may have signed the key that is to be revoked.
   */
  public void addAuthority() {
    trust(Authority.create(authority().authorities()));
  }

  /** Has every role trust only the newest authority, and returns whether any trusted another. */
  public boolean dropOldAuthority() {
    Credentials authority = authority();
    for (Party party : Party.values()) {
      X509Certificate own = read(party).certificate();
      if (!own.getIssuerX500Principal().equals(authority.certificate().getSubjectX500Principal())) {
        throw new ClusterException(
            party.fileName()
                + " is still signed by the old authority. Run `oneheap rotate certificates`, and"
                + " copy the files, first.");
      }
    }
    boolean dropped =
        Stream.of(Party.values()).anyMatch(party -> read(party).authorities().size() > 1);
    trust(new Credentials(authority.key(), authority.chain(), authority.chain()));
    return dropped;
  }

  private void trust(Credentials authority) {
    List<Credentials> changed =
        Stream.of(Party.values())
            .map(this::read)
            .map(own -> new Credentials(own.key(), own.chain(), authority.authorities()))
            .toList();
    writeAuthority(authority);
    write(changed);
  }

  private static List<Credentials> issue(
      Credentials authority, List<Address> servers, Duration life) {
    Instant end = Instant.now().plus(life);
    return Stream.of(Party.values())
        .map(party -> Authority.issue(authority, party, servers, end))
        .toList();
  }

  private Credentials authority() {
    return Credentials.read(directory.resolve(AUTHORITY));
  }

  private Credentials read(Party party) {
    return Credentials.read(directory.resolve(party.fileName()));
  }

  private void writeAuthority(Credentials authority) {
    write(AUTHORITY, authority.key(), authority.authorities());
    write(TRUSTED, null, authority.authorities());
  }

  /** Takes one for each role, in their order. */
  private void write(List<Credentials> byParty) {
    for (Party party : Party.values()) {
      Credentials own = byParty.get(List.of(Party.values()).indexOf(party));
      write(
          party.fileName(),
          own.key(),
          Stream.concat(own.chain().stream(), own.authorities().stream()).toList());
    }
  }

  private void write(String name, @Nullable PrivateKey key, List<X509Certificate> certificates) {
    Path file = directory.resolve(name);
    StringWriter text = new StringWriter();
    try {
      try (PemWriter pem = new PemWriter(text)) {
        if (key != null) {
          pem.writeObject(new PemObject("PRIVATE KEY", key.getEncoded()));
        }
        for (X509Certificate certificate : certificates) {
          pem.writeObject(new PemObject("CERTIFICATE", certificate.getEncoded()));
        }
      }
      var access = PosixFilePermissions.fromString(key == null ? "rw-r--r--" : "rw-------");
      Path draft =
          Files.createTempFile(
              Files.createDirectories(directory),
              name,
              null,
              PosixFilePermissions.asFileAttribute(access));
      Files.writeString(draft, text.toString(), WRITE, SYNC);
      if (Files.exists(file)) {
        keepAccess(file, draft);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException | CertificateEncodingException e) {
      throw new ClusterException("Could not write " + file, e);
    }
  }

  /** Root may renew a file that a service reads as its owner, or through its group. */
  private static void keepAccess(Path file, Path draft) throws IOException {
    PosixFileAttributes before = Files.readAttributes(file, PosixFileAttributes.class);
    var after = Files.getFileAttributeView(draft, PosixFileAttributeView.class, NOFOLLOW_LINKS);
    Set<PosixFilePermission> permissions = after.readAttributes().permissions();
    if (before.permissions().contains(GROUP_READ) && permissions.add(GROUP_READ)) {
      after.setGroup(before.group());
      after.setPermissions(permissions);
    }
    after.setOwner(before.owner());
  }
}
