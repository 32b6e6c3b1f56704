package io.oneheap.transport;

import io.oneheap.protocol.net.Party;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * Judges the other side's certificate by the JDK's rules, and says why it fails. A server is known
 * by its role under the cluster's own authority, so any name or proxy may lead to it.
 */
final class Trust implements X509TrustManager {
  private static final String THEIRS = "its certificate";

  /** How the name of an authority from {@code oneheap init} begins. */
  private static final String OWN_AUTHORITY = "CN=OneHeap authority ";

  private final Keyring keyring;

  Trust(Keyring keyring) {
    this.keyring = keyring;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    partyOf(List.of(chain));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    Party party = partyOf(List.of(chain));
    if (party != Party.SERVER) {
      throw new CertificateException(THEIRS + " is the " + party.label() + "'s, not a server's");
    }
  }

  /** {@link AuthorityProbe} reads these. A {@link Keyring} shows its certificate regardless. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return keyring.refreshed().authorities().toArray(X509Certificate[]::new);
  }

  Party partyOf(List<X509Certificate> chain) throws CertificateException {
    requireSigned(chain, THEIRS, keyring.refreshed(), keyring.file);
    Party party = Credentials.partyOf(chain.get(0));
    if (party == null) {
      throw new CertificateException(
          THEIRS + " needs one OU of server, application, operator or monitor");
    }
    return party;
  }

  static void requireInDate(List<X509Certificate> chain, String whose) throws CertificateException {
    for (X509Certificate certificate : chain) {
      Instant start = certificate.getNotBefore().toInstant();
      Instant end = certificate.getNotAfter().toInstant();
      if (Instant.now().isAfter(end)) {
        throw new CertificateException(
            nameOf(certificate, chain, whose)
                + " expired at "
                + end
                + ". "
                + remedyFor(certificate));
      }
      if (Instant.now().isBefore(start)) {
        throw new CertificateException(
            nameOf(certificate, chain, whose)
                + " is not valid until "
                + start
                + ". Check the machines' clocks");
      }
    }
  }

  /** Names the holder's own certificate as {@code whose}, and any other by its subject. */
  static String nameOf(X509Certificate certificate, List<X509Certificate> chain, String whose) {
    return certificate.equals(chain.get(0))
        ? whose
        : "%s rests on the authority \"%s\", which"
            .formatted(whose, certificate.getSubjectX500Principal());
  }

  /** Says how to replace a certificate that ends. */
  static String remedyFor(X509Certificate certificate) {
    X500Principal issuer = certificate.getIssuerX500Principal();
    if (!issuer.getName().startsWith(OWN_AUTHORITY)) {
      return "Have \"" + issuer + "\" renew it, and replace it in each file that has it";
    }
    return issuer.equals(certificate.getSubjectX500Principal())
        ? "Replace it with `oneheap rotate add-authority`"
        : "Renew it with `oneheap rotate certificates`";
  }

  static void requireSigned(List<X509Certificate> chain, String whose, Credentials own, Path file)
      throws CertificateException {
    requireInDate(chain.subList(0, 1), whose); // The JDK checks no date of a self-signed one.
    try {
      validate(chain, own, Instant.now());
    } catch (GeneralSecurityException e) {
      requireInDate(chain, whose); // Only now, since a chain may have a spare one that has ended.
      X509Certificate last = chain.get(chain.size() - 1);
      throw new CertificateException(
          isNamedIn(own, last)
              ? whose + " is not valid: " + e.getMessage()
              : "%s is signed by \"%s\", an authority that %s does not trust. Use credentials from one `oneheap init`"
                  .formatted(whose, last.getIssuerX500Principal(), file));
    }
  }

  /** Returns whether today's authorities would have accepted a chain at an earlier time. */
  boolean wouldHaveAccepted(List<X509Certificate> chain, Instant then) {
    try {
      validate(chain, keyring.refreshed(), then);
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static void validate(List<X509Certificate> chain, Credentials own, Instant at)
      throws GeneralSecurityException {
    var anchors = own.authorities().stream().map(one -> new TrustAnchor(one, null));
    var rules = new PKIXBuilderParameters(anchors.collect(Collectors.toSet()), null);
    rules.setRevocationEnabled(false);
    rules.setDate(Date.from(at));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(rules));
    // Every role calls servers, so every certificate must be fit for a client.
    ((X509TrustManager) factory.getTrustManagers()[0])
        .checkClientTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
  }

  /** Returns whether a certificate's issuer has the name of a trusted authority. */
  private static boolean isNamedIn(Credentials own, X509Certificate certificate) {
    return own.authorities().stream()
        .anyMatch(
            one -> one.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()));
  }
}
