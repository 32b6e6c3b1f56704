package promises.run;

import static promises.run.Deck.add;
import static promises.run.Scene.ALL;
import static promises.run.Scene.kill;
import static promises.run.Scene.refuse;
import static promises.run.Shell.holds;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.sleep;
import static promises.run.Shell.within;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Certificates and their authority are replaced under load, one machine's file at a time. */
final class TlsFaults {
  /** The manual's "about two seconds", and room for a busy machine. */
  private static final int NOTICE_SECONDS = 5;

  static void addAll() {
    add("renew-certificates", TlsFaults::renew);
    add("replace-authority", s -> replaceAuthority(s, false));
    add("replace-authority-and-kill", s -> replaceAuthority(s, true));
    add("revoke-node", TlsFaults::revoke);
  }

  private static void renew(Scene s) throws Exception {
    for (Party party : List.of(s.active, s.mirror, s.node)) {
      byte[] whole = Files.readAllBytes(Credentials.copyOf(party));
      Files.write(Credentials.copyOf(party), Arrays.copyOf(whole, s.random.nextInt(600)));
    }
    sleep(2500);
    new Network().on(List.of(s.node), List.of(s.active), "reject with tcp reset").hold(20);
    sleep(1000); // New links are made while the files are half copied.
    rotate(s, "certificates", null);
    note("gentle", s.start, now());
    tryDoors(s.active, Credentials.sockets(null), "no certificate");
    holds(
        "tls-only",
        s.active.page("/metrics", null) == null,
        now(),
        s.active + " served its metrics in plain text");
    holds(
        "tls-only",
        s.active.page("/metrics", Credentials.sockets("application")) == null,
        now(),
        s.active + " served its metrics to an application");
  }

  private static void replaceAuthority(Scene s, boolean withKills) throws Exception {
    SSLSocketFactory revoked = null;
    for (String step : List.of("add-authority", "certificates", "drop-authority")) {
      if (withKills) { // It is away for the whole step, and returns with that step's file.
        kill(Cluster.byRole(s.stripe).get(0));
      }
      rotate(s, step, null);
      Cluster.startAll();
      Cluster.settle();
      if (revoked == null) {
        revoked = Credentials.operator; // It has the old certificate, and trusts both authorities.
      }
    }
    sleep(2000);
    tryDoors(s.mirror, revoked, "a revoked certificate");
    if (!withKills) {
      note("gentle", s.start, now());
    }
  }

  /** One node keeps its old certificate, and gets a new one only after it has been shut out. */
  private static void revoke(Scene s) throws Exception {
    rotate(s, "add-authority", null);
    rotate(s, "certificates", s.node);
    long dropping = now();
    rotate(s, "drop-authority", s.node);
    sleep(2000);
    long from = now();
    sleep(4000);
    note("revoked", s.node.number, ALL, from, now());
    refuse(s.node.number, ALL, from);
    handOut(s, List.of(s.node));
    Scene.away(s.node.number, ALL, dropping, "cut");
  }

  private static void rotate(Scene s, String step, Party leftOut) throws Exception {
    holds("rotated", Cluster.command("rotate", step).ok(), now(), "rotate " + step + " failed");
    Credentials.adopt();
    List<Party> parties = new ArrayList<>(Cluster.servers);
    parties.addAll(Node.all);
    parties.removeIf(party -> party == leftOut || !party.isAlive());
    Collections.shuffle(parties, s.random);
    handOut(s, parties);
    Certificate expected = Credentials.certificates("server").get(0);
    for (Server server : s.servers.stream().filter(Party::isAlive).toList()) {
      long start = now();
      holds(
          "rotated",
          expected.equals(certificateOf(server)),
          start,
          server + " does not show the certificate of " + step);
    }
  }

  private static void handOut(Scene s, List<? extends Party> parties) throws Exception {
    Map<Party, Long> before = new HashMap<>();
    long start = now();
    for (Party party : parties) {
      before.put(party, party.timesLogged("Reloaded"));
      Credentials.handTo(party);
      s.pause(0, 150);
    }
    within(
        NOTICE_SECONDS,
        () -> {
          before.keySet().removeIf(party -> party.timesLogged("Reloaded") > before.get(party));
          return before.isEmpty();
        });
    for (Party party : parties) {
      holds("rotated", !before.containsKey(party), start, party.log + " tells of no reload");
    }
  }

  private static SSLSocket connect(Server server, SSLSocketFactory sockets) throws IOException {
    SSLSocket socket = (SSLSocket) sockets.createSocket("127.0.0.1", server.port);
    socket.setSoTimeout(NOTICE_SECONDS * 1000);
    return socket;
  }

  /** A failed handshake gives null. */
  private static Certificate certificateOf(Server server) {
    try (SSLSocket socket = connect(server, Credentials.operator)) {
      String protocol = socket.getSession().getProtocol();
      Certificate shown = socket.getSession().getPeerCertificates()[0];
      holds("tls-only", protocol.equals("TLSv1.3"), now(), server + " speaks " + protocol);
      return shown;
    } catch (IOException e) {
      return null;
    }
  }

  /** Both of the server's ports turn this caller away. One that is let in waits for its timeout. */
  private static void tryDoors(Server server, SSLSocketFactory caller, String who)
      throws IOException {
    long start = now();
    boolean closed;
    try (SSLSocket socket = connect(server, caller)) {
      try {
        closed = socket.getInputStream().read() < 0;
      } catch (IOException e) {
        closed = !(e instanceof SocketTimeoutException);
      }
    }
    holds("tls-only", closed, start, server + " kept a caller with " + who);
    boolean served = server.page("/metrics", caller) != null;
    holds("tls-only", !served, start, server + " served its metrics to a caller with " + who);
  }
}
