package io.oneheap.transport;

import io.oneheap.protocol.net.Party;
import io.oneheap.settings.SettingsException;
import java.lang.System.Logger.Level;
import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * This process's credentials, which follow their file. A file that has become unusable, perhaps
 * because it is half copied, leaves the last good ones in use.
 */
final class Keyring extends X509ExtendedKeyManager {
  private static final System.Logger LOG = System.getLogger(Keyring.class.getName());
  private static final long REREAD_NANOS = 500_000_000;
  private static final Duration NOTICE = Duration.ofDays(30);
  private static final Duration REMINDER = Duration.ofDays(1);

  final Path file;
  private final Party party;

  /** An alias is an index here, so a handshake that spans a change gets a matching pair. */
  private final List<Credentials> versions = new CopyOnWriteArrayList<>();

  private volatile @Nullable String fault;
  private String text = "";
  private long readAtNanos = System.nanoTime() - REREAD_NANOS; // Even a short command is warned.
  private Instant remindAt = Instant.MIN;

  Keyring(Path directory, Party party) {
    this.file = directory.resolve(party.fileName());
    this.party = party;
    read();
  }

  /** Reads the file if it has not lately, so this may block. */
  synchronized Credentials refreshed() {
    if (System.nanoTime() - readAtNanos >= REREAD_NANOS) {
      readAtNanos = System.nanoTime();
      String before = fault;
      try {
        if (read()) {
          LOG.log(Level.INFO, "Reloaded " + file + ": " + current());
        }
        fault = null;
      } catch (SettingsException e) {
        fault = e.getMessage() + " The credentials read before are still in use.";
      }
      if ((fault != null && !fault.equals(before)) || Instant.now().isAfter(remindAt)) {
        remindAt = Instant.now().plus(REMINDER);
        warnings().forEach(warning -> LOG.log(Level.WARNING, warning));
      }
    }
    return current();
  }

  Credentials current() {
    return versions.get(versions.size() - 1);
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    String unusable = fault;
    if (unusable != null) {
      warnings.add(unusable);
    }
    Credentials own = current();
    X509Certificate first = own.firstToEnd();
    Instant end = first.getNotAfter().toInstant();
    if (Instant.now().plus(NOTICE).isAfter(end)) {
      String name = Trust.nameOf(first, own.chain(), "The certificate in " + file);
      warnings.add("%s is valid only until %s. %s.".formatted(name, end, Trust.remedyFor(first)));
    }
    return warnings;
  }

  /** Returns whether the file had changed. */
  private boolean read() {
    String latest = Credentials.text(file);
    if (latest.equals(text) && !versions.isEmpty()) {
      return false;
    }
    Credentials read = Credentials.parse(file, latest);
    if (Credentials.partyOf(read.certificate()) != party) {
      throw new SettingsException(
          "%s must hold a certificate with OU=%s, but holds \"%s\". Copy the right file."
              .formatted(file, party.label(), read.certificate().getSubjectX500Principal()));
    }
    try {
      Trust.requireSigned(read.chain(), "The certificate in " + file, read, file);
    } catch (CertificateException e) {
      throw new SettingsException(e.getMessage() + ".");
    }
    versions.add(read);
    text = latest;
    return true;
  }

  private @Nullable String choose(String... keyTypes) {
    Credentials chosen = refreshed();
    return List.of(keyTypes).contains(chosen.key().getAlgorithm())
        ? Integer.toString(versions.lastIndexOf(chosen))
        : null;
  }

  @Override
  public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return choose(types);
  }

  @Override
  public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
    return choose(type);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] types, Principal[] issuers, SSLEngine engine) {
    return choose(types);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String type, Principal[] issuers, SSLEngine engine) {
    return choose(type);
  }

  @Override
  public String[] getClientAliases(String type, Principal[] issuers) {
    return getServerAliases(type, issuers);
  }

  @Override
  public String[] getServerAliases(String type, Principal[] issuers) {
    String alias = choose(type);
    return alias == null ? new String[0] : new String[] {alias};
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return versions.get(Integer.parseInt(alias)).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return versions.get(Integer.parseInt(alias)).key();
  }
}
