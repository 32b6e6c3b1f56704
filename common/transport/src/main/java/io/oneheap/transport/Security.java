package io.oneheap.transport;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * How a process protects its links. With credentials, all of them use mutual TLS. Without, they are
 * plain text, and stay on loopback unless the user has allowed more. Thread-safe.
 */
public final class Security {
  public static final Security LOOPBACK = new Security(InetAddress::isLoopbackAddress);
  public static final Security PLAIN_ANYWHERE = new Security(address -> true);

  static final String SPEAKS_TLS =
      "it uses TLS, and this side has no credentials. Give both the cluster's file";
  static final String SPEAKS_PLAIN =
      "it uses plain text, and this side uses TLS. Give both the cluster's file";

  private record Tls(Keyring keyring, Trust trust, SSLContext context) {}

  private final Predicate<InetAddress> allowed;
  private final @Nullable Tls tls;

  Security(Predicate<InetAddress> plainTextAllowed) {
    allowed = plainTextAllowed;
    tls = null;
  }

  private Security(Keyring keyring) {
    allowed = address -> true;
    Trust trust = new Trust(keyring);
    tls = new Tls(keyring, trust, newContext(keyring, trust));
  }

  private static SSLContext newContext(Keyring keyring, Trust trust) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {keyring}, new TrustManager[] {trust}, null);
      // A resumed session keeps its old certificates. This is the least that the JDK allows.
      context.getServerSessionContext().setSessionTimeout(1);
      return context;
    } catch (GeneralSecurityException e) {
      throw new SettingsException("This JVM cannot use TLS 1.3 (" + e + ").");
    }
  }

  /**
   * Follows the settings.
   *
   * @throws SettingsException if they name credentials that cannot be used
   */
  public static Security of(Configuration settings, Party self) {
    Optional<Path> credentials = settings.credentials();
    return credentials.isPresent() ? tls(credentials.get(), self) : plain(settings);
  }

  /** For a link that has no TLS, whatever credentials there are. */
  public static Security plain(Configuration settings) {
    return settings.find(Setting.ALLOW_PLAINTEXT).orElse(false) ? PLAIN_ANYWHERE : LOOPBACK;
  }

  public static Security tls(Path credentials, Party self) {
    return new Security(new Keyring(credentials, self));
  }

  public boolean isTls() {
    return tls != null;
  }

  /** Returns a context that always uses the latest credentials. Only with TLS. */
  public SSLContext context() {
    return tls().context;
  }

  /** The parameters for either side of a link. */
  public SSLParameters parameters() {
    SSLParameters parameters =
        new SSLParameters(new String[] {"TLS_AES_128_GCM_SHA256"}, new String[] {"TLSv1.3"});
    parameters.setNeedClientAuth(true);
    return parameters;
  }

  /**
   * Returns the other side's role. It checks the certificate afresh, since a session may have been
   * resumed, or have outlived its authority.
   */
  public Party peer(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      return tls().trust.partyOf(chainOf(session));
    } catch (CertificateException e) {
      throw new SSLPeerUnverifiedException(e.getMessage());
    }
  }

  /** Returns whether the authority behind an open session is still trusted. This may block. */
  boolean stillTrusts(SSLSession session, Instant opened) throws SSLPeerUnverifiedException {
    return tls().trust.wouldHaveAccepted(chainOf(session), opened);
  }

  /** Returns what is wrong with this process's credentials, or soon will be. */
  public List<String> warnings() {
    return tls == null ? List.of() : tls.keyring.warnings();
  }

  /**
   * Refuses plain text off loopback before any link is tried. A name that does not resolve yet is
   * judged when it is dialled.
   */
  public void requireAllowed(Address address) {
    String refusal = tls == null ? refusal(resolve(address)) : null;
    if (refusal != null) {
      throw new SettingsException(address + ": " + refusal + ".");
    }
  }

  public boolean allows(Address address) {
    return refusal(resolve(address)) == null;
  }

  @Nullable String refusal(InetSocketAddress address) {
    return address.isUnresolved() || allowed.test(address.getAddress())
        ? null
        : "an address off loopback needs TLS. Make credentials with `oneheap init`, or on a"
            + " trusted network set ONEHEAP_ALLOW_PLAINTEXT=true (a command's --allow-plaintext, a"
            + " node's -Doneheap.allow.plaintext=true)";
  }

  static InetSocketAddress resolve(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  /** Returns every address of a name, or the name alone if it does not resolve. */
  static List<InetSocketAddress> resolveAll(Address address) {
    try {
      return Arrays.stream(InetAddress.getAllByName(address.host()))
          .map(one -> new InetSocketAddress(one, address.port()))
          .toList();
    } catch (UnknownHostException e) {
      return List.of(InetSocketAddress.createUnresolved(address.host(), address.port()));
    }
  }

  /**
   * Opens a blocking socket to the first of a server's addresses that answers. Pass what it throws
   * later to {@link #explain}.
   */
  public Socket connect(Address server, int timeoutMillis) throws IOException {
    List<InetSocketAddress> addresses = resolveAll(server);
    for (int i = 0; ; i++) {
      try {
        return connect(addresses.get(i), timeoutMillis);
      } catch (IOException e) {
        if (i == addresses.size() - 1 || e instanceof SSLException) {
          throw e;
        }
      }
    }
  }

  private Socket connect(InetSocketAddress address, int timeoutMillis) throws IOException {
    String refusal = refusal(address);
    if (refusal != null) {
      throw new IOException(refusal);
    }
    // A context of its own has no session to resume, so both sides show their latest certificates.
    Socket socket =
        tls == null
            ? new Socket()
            : newContext(tls.keyring, tls.trust).getSocketFactory().createSocket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(timeoutMillis);
      socket.connect(address, timeoutMillis);
      if (socket instanceof SSLSocket secured) {
        secured.setSSLParameters(parameters());
        secured.startHandshake();
      }
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e instanceof SSLException failure ? new SSLException(explain(failure), e) : e;
    }
  }

  /** Refuses the length of a first frame if it is really the start of a TLS record. */
  public static void requireNotTls(int frameLength) throws IOException {
    if (FirstByte.startsRecord(frameLength >>> 24)) {
      throw new SSLException(SPEAKS_TLS);
    }
  }

  /** Names the cause of a failure, with the other side as "it". */
  public String explain(SSLException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return String.valueOf(cause.getMessage());
      }
    }
    String message = String.valueOf(failure.getMessage());
    if (message.contains("unrecognized SSL message")) {
      return SPEAKS_PLAIN;
    }
    if (tls == null || !message.matches(".*Received fatal alert: .*(certificate|_ca).*")) {
      return message;
    }
    Credentials own = tls.keyring.current();
    String whose = "it refused the certificate in " + tls.keyring.file;
    try {
      Trust.requireInDate(own.chain(), whose + ", which");
    } catch (CertificateException e) {
      return String.valueOf(e.getMessage());
    }
    return "%s. It may not trust the authority \"%s\"; its log says why"
        .formatted(whose, own.certificate().getIssuerX500Principal());
  }

  private Tls tls() {
    return Objects.requireNonNull(tls, "There are no credentials");
  }

  private static List<X509Certificate> chainOf(SSLSession session)
      throws SSLPeerUnverifiedException {
    return Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
  }
}
