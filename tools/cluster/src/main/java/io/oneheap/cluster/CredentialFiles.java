package io.oneheap.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.settings.SettingsException;
import io.oneheap.transport.AuthorityProbe;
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
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
    Map<Party, Credentials> issued = issue(authority, servers, life);
    writeAuthority(authority);
    write(issued);
  }

  /**
   * Refuses an old copy of the whole directory, which nothing in it shows. Returns whether any
   * server said whom it trusts.
   */
  public boolean requireNotBehind(List<Address> servers) {
    List<Principal> known =
        authority().authorities().stream()
            .<Principal>map(X509Certificate::getSubjectX500Principal)
            .toList();
    Map<Address, CompletableFuture<List<Principal>>> answers = new LinkedHashMap<>();
    for (Address server : servers) {
      answers.put(
          server,
          CompletableFuture.supplyAsync(
              () -> AuthorityProbe.ask(server), task -> new Thread(task, "probe").start()));
    }
    answers.values().removeIf(answer -> answer.join().isEmpty());
    answers.forEach(
        (server, answer) -> {
          List<Principal> trusted = answer.join();
          // Newer ones have yet to be copied to the server. Older ones it has dropped.
          List<Principal> reached =
              known.stream().dropWhile(one -> !trusted.contains(one)).toList();
          if (reached.isEmpty() || !trusted.containsAll(reached)) {
            throw new ClusterException(
                ("Nothing was changed: the files in %s trust an authority that the server %s does"
                        + " not. They may be an old copy, and would then bring back what was revoked."
                        + " Run this where the latest files are. If these are the latest, copy them"
                        + " to that server first.")
                    .formatted(directory, server));
          }
        });
    return !answers.isEmpty();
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
    for (Party party : issuedRoles()) {
      X509Certificate own = read(party).certificate();
      if (!own.getIssuerX500Principal().equals(authority.certificate().getSubjectX500Principal())) {
        throw new ClusterException(
            party.fileName()
                + " is still signed by the old authority. Run `oneheap rotate certificates`, and"
                + " copy the files, first.");
      }
    }
    boolean dropped =
        issuedRoles().stream().anyMatch(party -> read(party).authorities().size() > 1);
    trust(new Credentials(authority.key(), authority.chain(), authority.chain()));
    return dropped;
  }

  /** Release 0.1 made no file for the monitor. The next renewal does. */
  private List<Party> issuedRoles() {
    return Stream.of(Party.values())
        .filter(
            party -> party != Party.MONITOR || Files.exists(directory.resolve(party.fileName())))
        .toList();
  }

  private void trust(Credentials authority) {
    Map<Party, Credentials> changed = new EnumMap<>(Party.class);
    for (Party party : issuedRoles()) {
      Credentials own = read(party);
      changed.put(party, new Credentials(own.key(), own.chain(), authority.authorities()));
    }
    writeAuthority(authority);
    write(changed);
  }

  private static Map<Party, Credentials> issue(
      Credentials authority, List<Address> servers, Duration life) {
    Instant end = Instant.now().plus(life);
    Map<Party, Credentials> issued = new EnumMap<>(Party.class);
    for (Party party : Party.values()) {
      issued.put(party, Authority.issue(authority, party, servers, end));
    }
    return issued;
  }

  /** Refuses an old copy of its file, which would have the roles trust what was revoked. */
  private Credentials authority() {
    Credentials authority = Credentials.read(directory.resolve(AUTHORITY));
    for (Party party : Party.values()) {
      if (isBehind(authority, party)) {
        throw new ClusterException(
            ("Nothing was changed: %s and %s in %s are from different steps of a rotation. Put the"
                    + " latest %1$s there. If it is the latest, delete %2$s and run `oneheap rotate"
                    + " certificates`.")
                .formatted(AUTHORITY, party.fileName(), directory));
      }
    }
    return authority;
  }

  /**
   * Each file lists the newest authority first, and the authority's is written before the roles'.
   * So it has a role's newest one, and no older one that the role has dropped.
   */
  private boolean isBehind(Credentials authority, Party party) {
    List<X509Certificate> trusted;
    try {
      trusted = read(party).authorities();
    } catch (SettingsException missingOrUnusable) {
      return false; // Renewing replaces it.
    }
    List<X509Certificate> known = authority.authorities();
    int newest = known.indexOf(trusted.get(0));
    return newest < 0 || !trusted.containsAll(known.subList(newest, known.size()));
  }

  private Credentials read(Party party) {
    return Credentials.read(directory.resolve(party.fileName()));
  }

  private void writeAuthority(Credentials authority) {
    write(AUTHORITY, authority.key(), authority.authorities());
    write(TRUSTED, null, authority.authorities());
  }

  private void write(Map<Party, Credentials> byParty) {
    byParty.forEach(
        (party, own) ->
            write(
                party.fileName(),
                own.key(),
                Stream.concat(own.chain().stream(), own.authorities().stream()).toList()));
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
      Files.createDirectories(directory);
      replace(
          Files.exists(file) ? file.toRealPath() : file,
          text.toString(),
          key == null ? "rw-r--r--" : "rw-------");
    } catch (IOException | CertificateEncodingException e) {
      throw new ClusterException("Could not write " + file, e);
    }
  }

  /** The draft lies in a private directory, so nobody can open it before its access is right. */
  private static void replace(Path file, String text, String access) throws IOException {
    Path folder = Files.createTempDirectory(file.toAbsolutePath().getParent(), "draft");
    Path draft = folder.resolve(file.getFileName());
    try {
      boolean exists = Files.exists(file);
      if (exists) {
        Files.copy(file, draft, StandardCopyOption.COPY_ATTRIBUTES); // This keeps an access list.
      } else {
        Files.createFile(draft);
      }
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(access));
      Files.writeString(draft, text, WRITE, TRUNCATE_EXISTING, SYNC);
      if (exists) {
        keepAccess(file, draft);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
      Files.delete(folder);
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
