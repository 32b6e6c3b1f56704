package check;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;

/**
 * Has no credentials. It shows each port two malformed certificates, whose ASN.1 is nested so deep.
 */
public class Caller {
  public static void main(String[] args) throws Exception {
    int depth = Integer.parseInt(args[0]);
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    for (int i = 1; i < args.length; i++) {
      show(Integer.parseInt(args[i]), new Keys(keys, nestedExtension(depth, keys.getPublic())));
      show(Integer.parseInt(args[i]), new Keys(keys, hex("3080".repeat(2 * depth))));
    }
  }

  static void show(int port, Keys keys) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {keys}, new TrustManager[] {new AnyServer()}, null);
    try (Socket socket = context.getSocketFactory().createSocket("127.0.0.1", port)) {
      socket.setSoTimeout(5_000);
      ((SSLSocket) socket).startHandshake();
      System.out.println("shown to " + port);
      socket.getInputStream().read();
    } catch (IOException e) {
      System.out.println("ended by " + port + ": " + e);
    }
  }

  static byte[] nestedExtension(int depth, PublicKey key) {
    byte[] octets = element(0x04);
    for (int i = 0; i < depth; i++) {
      octets = element(0x24, octets);
    }
    byte[] algorithm = element(0x30, hex("06082a8648ce3d040302"));
    byte[] name = element(0x30, element(0x31, element(0x30, hex("06035504030c0178"))));
    byte[] time = element(0x17, "250101000000Z".getBytes());
    byte[] extensions = element(0xa3, element(0x30, element(0x30, hex("06032a0304"), octets)));
    byte[] body =
        element(
            0x30,
            hex("a003020102020101"),
            algorithm,
            name,
            element(0x30, time, time),
            name,
            key.getEncoded(),
            extensions);
    return element(0x30, body, algorithm, hex("03020000"));
  }

  static byte[] element(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(tag);
    if (length >= 128) {
      out.write(length < 256 ? 0x81 : 0x82);
    }
    if (length >= 256) {
      out.write(length >> 8);
    }
    out.write(length);
    for (byte[] part : parts) {
      out.writeBytes(part);
    }
    return out.toByteArray();
  }

  static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }

  record Keys(KeyPair keys, byte[] encoded) implements X509KeyManager {
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return List.of(types).contains("EC") ? "only" : null;
    }

    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {new Malformed(keys.getPublic(), encoded)};
    }

    public PrivateKey getPrivateKey(String alias) {
      return keys.getPrivate();
    }

    public String[] getClientAliases(String type, Principal[] issuers) {
      return null;
    }

    public String[] getServerAliases(String type, Principal[] issuers) {
      return null;
    }

    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }
  }

  static class AnyServer implements X509TrustManager {
    public void checkClientTrusted(X509Certificate[] chain, String type) {}

    public void checkServerTrusted(X509Certificate[] chain, String type) {}

    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  @SuppressWarnings("deprecation")
  static class Malformed extends X509Certificate {
    final PublicKey key;
    final byte[] encoded;

    Malformed(PublicKey key, byte[] encoded) {
      this.key = key;
      this.encoded = encoded;
    }

    public byte[] getEncoded() {
      return encoded;
    }

    public PublicKey getPublicKey() {
      return key;
    }

    public String toString() {
      return "malformed";
    }

    public void checkValidity() {}

    public void checkValidity(Date date) {}

    public void verify(PublicKey key) {}

    public void verify(PublicKey key, String provider) {}

    public int getVersion() {
      return 3;
    }

    public int getBasicConstraints() {
      return -1;
    }

    public boolean hasUnsupportedCriticalExtension() {
      return false;
    }

    public BigInteger getSerialNumber() {
      return null;
    }

    public Principal getIssuerDN() {
      return null;
    }

    public Principal getSubjectDN() {
      return null;
    }

    public Date getNotBefore() {
      return null;
    }

    public Date getNotAfter() {
      return null;
    }

    public byte[] getTBSCertificate() {
      return null;
    }

    public byte[] getSignature() {
      return null;
    }

    public String getSigAlgName() {
      return null;
    }

    public String getSigAlgOID() {
      return null;
    }

    public byte[] getSigAlgParams() {
      return null;
    }

    public boolean[] getIssuerUniqueID() {
      return null;
    }

    public boolean[] getSubjectUniqueID() {
      return null;
    }

    public boolean[] getKeyUsage() {
      return null;
    }

    public Set<String> getCriticalExtensionOIDs() {
      return null;
    }

    public Set<String> getNonCriticalExtensionOIDs() {
      return null;
    }

    public byte[] getExtensionValue(String oid) {
      return null;
    }
  }
}
