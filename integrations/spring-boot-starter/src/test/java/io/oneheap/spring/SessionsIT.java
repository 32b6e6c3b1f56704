package io.oneheap.spring;

import static io.oneheap.spring.Client.location;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.Directories;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One application on two nodes. The tests that break things come last. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SessionsIT {
  private static final String EXPIRED = "SessionExpiredEvent";

  private static LocalCluster servers;
  private static SiteNode a;
  private static SiteNode b;

  private final Client user = new Client();

  @BeforeAll
  static void start() throws IOException {
    Path parent = Files.createDirectories(Path.of("target", "clusters"));
    servers = LocalCluster.start(Files.createTempDirectory(parent, "sessions-"), SiteNode.SERVERS);
    a = SiteNode.launch(servers, SiteNode.JVM, "--spring.session.timeout=1h");
    b = SiteNode.launch(servers, SiteNode.JVM, "--oneheap.session.lock-timeout=3s");
    a.awaitServing();
    b.awaitServing();
  }

  @AfterAll
  static void stop() {
    a.process().kill();
    b.process().kill();
    servers.killAll();
    servers.servers().forEach(server -> Directories.delete(server.directory()));
  }

  @Test
  @Order(1) // Before other tests give the nodes anything else to send.
  void aCartChangedInPlaceShipsOnlyTheField_andAReadShipsNothing() {
    user.get(a, "/open?lines=1000");
    user.logIn(a, "reader");
    user.get(a, "/more?line=0");
    long[] sent =
        IntStream.range(1, 21)
            .mapToLong(i -> sentFor("/sentForChanges", "/more?line=" + i))
            .toArray();
    long[] read =
        IntStream.range(1, 21).mapToLong(i -> sentFor("/sent", "/private/name")).toArray();

    // Medians, because garbage reports and the expiry of others share the counter.
    assertThat(median(sent)).as("bytes for one field of a 120 KB cart").isBetween(1L, 64L);
    assertThat(median(read)).isZero();
    assertThat(user.get(b, "/more?line=20")).isEqualTo("2");
  }

  private long sentFor(String counter, String path) {
    long before = a.number(counter);
    user.get(a, path);
    return a.number(counter) - before;
  }

  private static long median(long[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "flushBuffer",
        "flush",
        "close",
        "redirect",
        "seeOther",
        "error",
        "length",
        "bytes",
        "printf",
        "secondFlush"
      })
  void changesAreSavedByTheTimeTheResponseIsCommitted(String by) {
    user.get(a, "/open?lines=0");
    user.visit(a, "/commit?by=" + by);
    assertThat(user.get(a, "/verdict")).isEqualTo("committed true, saved true");
  }

  @Test
  void aResponseThatFitsItsBufferIsSavedOnceAtTheEnd() {
    user.get(a, "/open?lines=0");
    user.get(a, "/commit?by=nothing");
    assertThat(user.get(a, "/verdict")).isEqualTo("committed false, saved false");
    assertThat(user.visit(a, "/fail").statusCode()).isEqualTo(500);
    assertThat(user.get(b, "/count")).isEqualTo("2");
  }

  @Test
  void aRequestCanTakeASnapshot_andItsTasksSeeItsChanges() {
    user.get(a, "/increment");
    assertThat(user.get(b, "/helpers")).isEqualTo("1 2");
    assertThat(user.get(a, "/count")).isEqualTo("2");
  }

  @Test
  void concurrentRequestsOnTwoNodesLoseNothing() {
    user.get(a, "/open?lines=0");
    for (int round = 0; round < 10; round++) {
      IntStream.range(0, 16)
          .mapToObj(i -> user.request(i % 2 == 0 ? a : b, i < 12 ? "/increment" : "/tag?tag=x"))
          .map(request -> user.send(request, BodyHandlers.ofString()))
          .toList()
          .forEach(response -> assertThat(response.join().statusCode()).isEqualTo(200));
    }
    assertThat(user.get(b, "/count")).isEqualTo("120");
    assertThat(user.get(a, "/tag?tag=x").split(",")).hasSize(41);
  }

  @Test
  void aLoginOnOneNodeResumesTheRequestThatTheOtherSaved() {
    String before = user.get(a, "/open?lines=0");
    user.get(a, "/increment");
    Client oldCookie = user.copy();
    assertThat(location(user.visit(a, "/private/name?x=1"))).endsWith("/login");
    String token = user.get(a, "/token");

    assertThat(user.post(b, "/step", "wrong", "").statusCode()).isEqualTo(403);
    assertThat(location(user.post(b, "/login", token, Client.credentials("ada"))))
        .contains("/private/name?x=1");
    assertThat(user.get(a, "/private/name")).isEqualTo("ada");
    assertThat(user.get(a, "/count")).isEqualTo("1");
    assertThat(user.get(a, "/id")).isNotEqualTo(before);
    assertThat(oldCookie.get(a, "/id")).isEqualTo("none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tell", "fail", "rotate"})
  void aLoginsNewIdNeverReachesARequestWithTheOldOne(String then) {
    String old = user.get(a, "/open?lines=0");
    Client thief = user.copy();
    var poll = thief.send(thief.request(a, "/poll?then=" + then), BodyHandlers.ofString());
    await(() -> a.events("polling " + old) == 1);
    user.logIn(b, "barbara");
    String id = user.get(a, "/id");
    a.get("/release");

    HttpResponse<String> answer = poll.join();
    assertThat(answer.headers().allValues("Set-Cookie")).isEmpty();
    assertThat(answer.body()).doesNotContain(id);
    if (then.equals("tell")) {
      assertThat(answer.body()).isEqualTo(old + " null");
    } else {
      assertThat(answer.statusCode()).isEqualTo(500);
    }
    assertThat(user.get(b, "/id")).isEqualTo(id).isNotEqualTo(old);
  }

  @ParameterizedTest
  @ValueSource(strings = {"logout", "expiry"})
  void socketsCloseOnEveryNodeWhenTheirSessionEnds(String by) throws InterruptedException {
    user.logIn(a, "tim");
    Client staying = new Client();
    staying.logIn(a, "tim");
    EchoSocket kept = new EchoSocket(staying, a);
    List<EchoSocket> sockets = List.of(new EchoSocket(user, a), new EchoSocket(user, b));
    List<Iterator<String>> streams = List.of(openSockJs(a, by), openSockJs(b, by));
    for (EchoSocket socket : sockets) {
      assertThat(socket.echo("hello")).isEqualTo("hello");
    }
    user.logIn(b, "tim"); // The sockets follow the session to its new id.

    if (by.equals("logout")) {
      user.post(b, "/logout", user.get(b, "/token"), "");
    } else {
      user.get(b, "/timeout?seconds=1");
    }
    for (EchoSocket socket : sockets) {
      assertThat(socket.next()).isEqualTo("closed 1008");
    }
    streams.forEach(
        stream -> assertThat(stream).toIterable().last().asString().startsWith("c[1008,"));
    assertThat(kept.echo("hello")).isEqualTo("hello");
  }

  private Iterator<String> openSockJs(SiteNode node, String name) {
    var request =
        user.request(node, "/stomp/0/" + name + "/xhr_streaming")
            .header("X-CSRF-TOKEN", user.get(node, "/token"))
            .POST(BodyPublishers.noBody());
    Iterator<String> frames = user.send(request, BodyHandlers.ofLines()).join().body().iterator();
    assertThat(List.of(frames.next(), frames.next())).endsWith("o");
    return frames;
  }

  @Test
  void aBindingListenerHearsOfItsReplacement_aLogout_andExpiry() {
    String id = user.get(a, "/open?lines=0");
    user.get(a, "/holdSeat?seat=1A");
    user.get(b, "/holdSeat?seat=1B");
    user.post(a, "/logout", user.get(a, "/token"), "");
    assertThat(List.of("bound 1A", "bound 1B", "unbound 1A " + id, "unbound 1B " + id))
        .map(SessionsIT::onBoth)
        .containsOnly(1L);

    String unbound = "unbound 1C " + user.get(a, "/open?lines=0");
    user.get(a, "/holdSeat?seat=1C");
    user.get(a, "/timeout?seconds=1");
    await(() -> onBoth(unbound) == 1);
  }

  @Test
  void anAttributeWhoseClassIsGoneReadsAsNull_andCanBeReplaced(@TempDir Path classes)
      throws IOException {
    String source = "package com.example.site; public class Retired { int shown; }";
    Path file = Files.writeString(classes.resolve("Retired.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "--release=17", "-d", classes.toString(), file.toString()))
        .isZero();
    user.get(a, "/retired?classes=" + classes);

    assertThat(user.get(b, "/get?name=kept")).isEqualTo("null");
    // A copy that lacks only a part is refused, or the page would store a new one over it.
    assertThat(user.visit(b, "/tag?tag=new").statusCode()).isEqualTo(500);
    assertThat(user.visit(b, "/get?name=list").statusCode()).isEqualTo(500);
    assertThat(user.get(a, "/get?name=tags")).contains("Retired");
    user.get(b, "/set?name=tags");
    assertThat(user.get(b, "/tag?tag=new")).isEqualTo("[new]");
    user.get(b, "/set?name=replaced&value=new");
    user.get(b, "/set?name=removed");
    assertThat(List.of("replaced", "removed", "kept"))
        .map(name -> user.get(a, "/get?name=" + name).split("@")[0])
        .containsExactly("new", "null", "com.example.site.Retired");
    Client oldCookie = user.copy();
    user.post(b, "/logout", user.get(b, "/token"), "");
    assertThat(oldCookie.get(a, "/id")).isEqualTo("none");
  }

  @Test
  void aSerializableClassOfTheApplicationIsCopied() {
    assertThat(user.get(a, "/stay")).isEqualTo("5 Europe/Paris 1 1");
    assertThat(user.get(b, "/stay")).isEqualTo("10 Europe/Paris 2 1");
  }

  @Test
  void aNewSessionsCookieIsSentAfterAForward_andFromAnAsynchronousContext() {
    user.get(a, "/forward");
    assertThat(user.get(b, "/forward")).isEqualTo("2");
    Client other = new Client();
    assertThat(other.get(a, "/bareAsync")).isEqualTo(other.get(b, "/id"));
  }

  @Test
  void aFailedLoginIsReportedButItsPasswordIsNotStored() throws IOException {
    user.post(a, "/login", user.get(a, "/token"), "username=ada&password=mistyped-secret");
    assertThat(user.get(b, "/failure")).endsWith("BadCredentialsException: Bad credentials");
    assertThat(isOnDisk("Bad credentials")).isTrue();
    assertThat(isOnDisk("mistyped-secret")).isFalse();
  }

  private static boolean isOnDisk(String text) throws IOException {
    for (LocalServer active : actives()) {
      try (Stream<Path> files = Files.walk(active.directory())) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  @Test
  void sessionsAreFoundByPrincipal_andEndOnEveryNode() {
    Client phone = new Client();
    user.logIn(a, "grace");
    phone.logIn(b, "grace");
    String first = user.get(b, "/id");
    String second = phone.get(a, "/id");
    user.get(a, "/open?lines=0");
    user.get(a, "/increment");
    assertThat(a.get("/sessions?name=grace"))
        .isEqualTo(new TreeSet<>(List.of(first, second)).toString());

    Client oldCookie = user.copy();
    user.post(b, "/logout", user.get(b, "/token"), "");
    assertThat(oldCookie.get(a, "/id")).isEqualTo("none");
    assertThat(b.events("SessionDeletedEvent " + first + " with 1")).isOne();
    assertThat(b.events("destroyed " + first)).isOne();
    assertThat(a.get("/sessions?name=grace")).isEqualTo("[" + second + "]");

    a.get("/delete?id=" + second);
    assertThat(location(phone.visit(b, "/private/name"))).endsWith("/login");
    assertThat(b.get("/sessions?name=grace")).isEqualTo("[]");
  }

  @Test
  void aNewSessionMayEndOrChangeItsIdInItsFirstRequest() {
    String[] ids = user.get(a, "/renew").split(" ");
    assertThat(List.of(ids))
        .map(id -> b.get("/exists?id=" + id))
        .containsExactly("false", "false", "true");
    assertThat(a.events("ended " + ids[0])).isOne();
    assertThat(a.events("renamed " + ids[1] + " " + ids[2])).isOne();
    assertThat(user.get(b, "/count")).isEqualTo("1");
  }

  @Test
  void sessionsCanBeCountedAndStreamed() {
    String[] ids = user.get(a, "/renew").split(" ");
    assertThat(List.of(ids))
        .map(id -> b.get("/streamed?id=" + id))
        .containsExactly("[]", "[]", "[1]");
    long before = Long.parseLong(b.get("/counted"));
    a.get("/delete?id=" + ids[2]);
    assertThat(Long.parseLong(b.get("/counted"))).isLessThan(before);
    assertThat(b.get("/streamed?id=" + ids[2])).isEqualTo("[]");
  }

  @Test
  void springsOwnObjectsMayBeChangedInPlace() {
    user.get(a, "/tag?tag=one");
    user.get(b, "/tag?tag=two");
    assertThat(user.get(a, "/tag?tag=three")).isEqualTo("[one, two, three]");

    user.logIn(a, "edsger");
    user.get(b, "/private/forget");
    assertThat(location(user.visit(a, "/private/name"))).endsWith("/login");
    assertThat(a.get("/sessions?name=edsger")).isEqualTo("[]");
  }

  @Test
  void whatCannotBeStoredFailsItsRequest_andLeavesTheSessionWhole() {
    assertThat(user.get(a, "/refused")).contains("\"job\"", "Thread", "packages=");
    user.get(a, "/tag?tag=one");
    assertThat(user.visit(a, "/tag?tag=thread").statusCode()).isEqualTo(500);
    assertThat(user.get(a, "/tag?tag=two")).isEqualTo("[one, two]");
  }

  @Test
  void aFlashAttributeShowsOnce_andSharedObjectsInItKeepTheirIdentity() {
    assertThat(location(user.visit(a, "/flash"))).endsWith("/flashed");
    assertThat(user.get(b, "/flashed")).isEqualTo("Booked true");
    assertThat(user.get(a, "/flashed")).isEqualTo("null false");
  }

  @Test
  void aFormInSessionAttributesIsFilledOnBothNodes() {
    String token = user.get(a, "/token");
    assertThat(user.post(a, "/step", token, "name=Ada&extras=dog").body()).isEqualTo("Ada [dog]");
    user.post(b, "/step", token, "extras=bike&extras=meal");
    assertThat(user.post(a, "/step", token, "").body()).isEqualTo("Ada [bike, meal]");
  }

  @Test
  void anAsynchronousRequestFreesTheLock_andCannotWriteWithoutIt() {
    String id = user.get(a, "/open?lines=0");
    var later = user.send(user.request(a, "/later"), BodyHandlers.ofString());
    await(() -> a.events("waiting " + id) == 1);
    assertThat(user.get(b, "/increment")).isEqualTo("2");
    a.get("/release");
    assertThat(later.join().body()).isEqualTo("1 3");
    assertThat(user.get(b, "/count")).isEqualTo("3");
  }

  @Test
  void anAsynchronousChangeToACopyIsSaved_orFailsIfItWouldUndoAnother() {
    user.get(a, "/tag?tag=one");
    a.get("/release");
    user.get(a, "/tagLater");
    assertThat(user.get(b, "/tag?tag=two")).isEqualTo("[one, late, two]");

    String waiting = "waiting " + user.get(a, "/id");
    var later = user.send(user.request(a, "/tagLater"), BodyHandlers.ofString());
    await(() -> a.events(waiting) == 2);
    user.get(b, "/tag?tag=three");
    a.get("/release");
    assertThat(later.join().statusCode()).isEqualTo(500);
    assertThat(user.get(a, "/tag?tag=four")).isEqualTo("[one, late, two, three, four]");
  }

  @Test
  void aRequestThatCannotGetTheLockIsToldToRetry() throws IOException {
    user.get(a, "/open?lines=0");
    try (InputStream held =
        user.send(user.request(a, "/hold"), BodyHandlers.ofInputStream()).join().body()) {
      HttpResponse<String> refused = user.visit(b, "/increment");
      a.get("/release");
      assertThat(held.readAllBytes()).isEmpty();
      assertThat(refused.statusCode()).isEqualTo(503);
    }
    assertThat(user.get(b, "/increment")).isEqualTo("1");
  }

  @Test
  void aSessionLivesWhileAnyNodeUsesIt_andThenExpiresOnce() {
    String id = keepASessionInUse(2);
    await(() -> onBoth("destroyed " + id) > 0);
    assertThat(user.get(a, "/id")).isEqualTo("none");
    assertThat(onBoth(EXPIRED + " " + id + " with 0")).isOne();
  }

  /**
   * Returns a session of 3 s that has lasted through 5 s of use. One may be lost only if this
   * machine really left it alone for its whole timeout, and then another is tried.
   */
  private String keepASessionInUse(int attemptsLeft) {
    long lastUse = System.nanoTime();
    String id = user.get(a, "/open?lines=0");
    user.get(a, "/timeout?seconds=3");
    for (int i = 0; i < 20; i++) {
      Await.sleep(Duration.ofMillis(250));
      long sent = System.nanoTime();
      if (!user.get(b, "/id").equals(id)) {
        assertThat(Duration.ofNanos(System.nanoTime() - lastUse))
            .as("the longest that the lost session can have been idle")
            .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
        assertThat(attemptsLeft).as("attempts left after a stall of the machine").isPositive();
        return keepASessionInUse(attemptsLeft - 1);
      }
      lastUse = sent;
    }
    return id;
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void oneNodeExpiresACrowd_anotherDoesNothing_andTheMemoryIsFreed() throws IOException {
    int size = 2000;
    SiteNode third = SiteNode.launch(servers, SiteNode.JVM, "--spring.session.timeout=1s");
    SiteNode sweeper = sweeper();
    SiteNode other = sweeper == a ? b : a;
    long objects = objects();
    long expired = sweeper.events(EXPIRED);
    long sent = other.number("/sent");
    try {
      third.awaitServing().get("/crowd?size=" + size);
    } finally {
      third.process().stop();
    }

    await(() -> sweeper.events(EXPIRED) >= expired + size);
    assertThat(sweeper.events(EXPIRED)).isEqualTo(expired + size);
    long perSession = (other.number("/sent") - sent) / size;
    assertThat(perSession).as("bytes, with garbage reports").isLessThan(10);
    await(
        () -> {
          user.get(sweeper, "/increment"); // An idle heap collects rarely.
          sweeper.get("/collect");
          Await.sleep(Duration.ofMillis(500));
          return objects() < objects + size / 10;
        });
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void expiryMovesToTheNodeThatSurvives_andHealthFollowsAnOutage() {
    SiteNode sweeper = sweeper();
    SiteNode survivor = sweeper == a ? b : a;
    String id = user.get(sweeper, "/open?lines=0");
    user.get(sweeper, "/timeout?seconds=1");
    Client staying = new Client();
    staying.get(sweeper, "/increment");
    sweeper.process().kill();
    await(() -> survivor.events("destroyed " + id) == 1);

    assertThat(survivor.get("/health")).isEqualTo("UP");
    List<LocalServer> mirrors = servers.mirrors(servers.stripes() - 1);
    mirrors.forEach(LocalServer::freeze);
    await(() -> survivor.get("/health").equals("DOWN"));
    mirrors.forEach(LocalServer::thaw);
    await(() -> survivor.get("/health").equals("UP"));
    assertThat(staying.get(survivor, "/increment")).isEqualTo("2");
  }

  @Test
  void micrometerCountsTheNodesWork() {
    String batches = "/meter?named=oneheap.node.batches";
    long before = Long.parseLong(a.get(batches));
    user.get(a, "/increment");
    assertThat(Long.parseLong(a.get(batches))).isGreaterThan(before);
    assertThat(Long.parseLong(a.get("/meter?named=oneheap.node.waits"))).isPositive();
    assertThat(Long.parseLong(a.get("/meter?named=oneheap.node.cache.size"))).isPositive();
  }

  @Test
  void micrometerCountsTheSessionsOfAllNodes() {
    user.get(a, "/increment");
    await(() -> Long.parseLong(b.get("/meter?named=oneheap.sessions.stored")) > 0);
    assertThat(Long.parseLong(b.get("/meter?named=oneheap.sessions.expiry.lag"))).isNotNegative();
  }

  @Test
  void aMissingAgentIsExplained() throws Exception {
    Process site = SiteNode.withoutAgent(SiteNode.JVM, "--server.port=0").start();
    assertThat(new String(site.getInputStream().readAllBytes(), ISO_8859_1))
        .contains("APPLICATION FAILED TO START", "-javaagent:", "oneheap.enabled=false")
        .doesNotContain("\tat ");
  }

  /** Finds the node that expires sessions, letting one expire if none has. */
  private static SiteNode sweeper() {
    if (onBoth(EXPIRED) == 0) {
      new Client().get(a, "/timeout?seconds=1");
      await(() -> onBoth(EXPIRED) > 0);
    }
    return a.events(EXPIRED) > 0 ? a : b;
  }

  private static long objects() {
    return actives().stream().mapToLong(each -> each.awaitStatus().contents().objects()).sum();
  }

  private static List<LocalServer> actives() {
    return IntStream.range(0, servers.stripes()).mapToObj(servers::active).toList();
  }

  private static long onBoth(String event) {
    return a.events(event) + b.events(event);
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofSeconds(90), condition)).isTrue();
  }
}
