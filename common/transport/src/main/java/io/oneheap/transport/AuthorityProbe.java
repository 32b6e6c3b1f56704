package io.oneheap.transport;

import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Asks a server which authorities it trusts. It names them in the handshake, when it asks for the
 * caller's certificate. The probe hangs up there, so it needs no credentials. It does not check who
 * answers, so an answer may only be a reason to refuse something.
 */
public final class AuthorityProbe {
  private static final int PATIENCE_MILLIS = 5_000;

  private AuthorityProbe() {}

  /** Returns the authorities' names, or none if the server does not tell. */
  public static List<Principal> ask(Address server) {
    Listener listener = new Listener();
    try (Socket plain = listener.plain) {
      plain.setSoTimeout(PATIENCE_MILLIS);
      plain.connect(Security.resolve(server), PATIENCE_MILLIS);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {listener}, new TrustManager[] {listener}, null);
      ((SSLSocket) context.getSocketFactory().createSocket(plain, null, server.port(), true))
          .startHandshake();
    } catch (IOException | GeneralSecurityException expected) {
      // Hanging up fails the handshake too.
    }
    return listener.names;
  }

  private static final class Listener implements X509KeyManager, X509TrustManager {
    final Socket plain = new Socket();
    List<Principal> names = List.of();

    @Override
    public @Nullable String chooseClientAlias(
        String[] types, Principal @Nullable [] issuers, Socket socket) {
      names = issuers == null ? List.of() : List.of(issuers);
      try {
        plain.close(); // The server would log an answer with no certificate as a refused caller.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return null;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) {
      // An old copy of the credentials does not know the server's authority.
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      throw new CertificateException("The probe takes no calls");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public X509Certificate @Nullable [] getCertificateChain(String alias) {
      return null;
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
      return null;
    }
  }
}
