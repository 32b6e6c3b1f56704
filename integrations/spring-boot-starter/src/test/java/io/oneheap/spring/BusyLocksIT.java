package io.oneheap.spring;

import static io.oneheap.spring.OnTripSite.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.sale.SaleSite;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In each test, a request on one node keeps a train's lock and its own session's. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BusyLocksIT {
  private static final int THREADS = 12;
  private static final int BOUND = THREADS / 2;
  private static final int SPARE_THREADS = 8 * BOUND;
  private static final String UNTOUCHED = "asked 0 and 0, got 0";

  private final List<CompletableFuture<HttpResponse<String>>> waiting = new ArrayList<>();
  private LocalCluster servers;
  private SiteNode holder;
  private SiteNode site;
  private Client blocker;
  private String hot;
  private boolean isBlocked;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    servers = LocalCluster.start(directory, SiteNode.SERVERS.withSize(1));
    String[] settings = {
      "--server.tomcat.threads.max=" + THREADS,
      "--oneheap.session.copied-attributes=copy",
      "--oneheap.session.unlocked-paths=/view/**"
    };
    holder = SiteNode.launch(servers, SiteNode.JVM, SaleSite.class, settings);
    site = SiteNode.launch(servers, SiteNode.JVM, SaleSite.class, settings);
    holder.awaitServing();
    site.awaitServing().get("/open?train=calm");
  }

  @AfterAll
  void stop() {
    holder.close();
    site.close();
    servers.killAll();
  }

  @BeforeEach
  void block() {
    hot = "?train=" + UUID.randomUUID();
    site.get("/open" + hot);
    blocker = customer();
    waiting.add(send(blocker, holder, "/block" + hot));
    await(() -> holder.get("/blocked").equals("true"));
    isBlocked = true;
  }

  @AfterEach
  void releaseAndExpectAllServed() {
    if (isBlocked) {
      isBlocked = false;
      holder.get("/release");
    }
    List<Integer> statuses = waiting.stream().map(each -> each.join().statusCode()).toList();
    waiting.clear();
    assertThat(statuses).allMatch(status -> status == 200);
  }

  @Test
  void requestsBeyondTheBoundAreRefusedWithNothingSaved_andOtherTrainsAreServed() {
    long refusedBefore = site.number("/meter?name=requests.refused");
    fillTheBound();
    List<Client> late = new ArrayList<>();
    List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      late.add(customer());
    }
    for (Client each : late) {
      answers.add(send(each, site, "/book" + hot + (answers.size() % 2 == 0 ? "&handled" : "")));
    }
    answers.add(send(new Client(), site, "/bookAsGuest" + hot));

    answers.forEach(answer -> assertAsksAgain(answer.join()));
    assertThat(customer().get(site, "/book?train=calm")).isNotEmpty();
    assertThat(site.number("/meter?name=requests.refused") - refusedBefore).isEqualTo(THREADS + 1);
    releaseAndExpectAllServed();
    assertThat(site.number("/view/sold" + hot)).isEqualTo(BOUND);
    assertThat(late).allMatch(each -> each.get(holder, "/cart").equals(UNTOUCHED));
    assertThat(late.get(0).get(site, "/book" + hot)).isEqualTo(String.valueOf(BOUND + 1));
  }

  @Test
  void aRequestThatHasPaidOrSavedWaitsBeyondTheBound() {
    fillTheBound();
    assertAsksAgain(customer().visit(site, "/book" + hot));

    waiting.add(send(new Client(), site, "/pay" + hot));
    waiting.add(send(customer(), site, "/pay" + hot));
    waiting.add(send(customer(), site, "/saveFirst" + hot + "&first=calm"));

    awaitWaiting(BOUND + 3);
    releaseAndExpectAllServed();
    assertThat(site.number("/view/sold" + hot)).isEqualTo(BOUND + 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/payUnwatched%s", "/bookAsGuest%s&filterPays"})
  void soDoesOneThatHasPaidInUnwatchedCodeOrAFilter_andMoreLikeItAreKeptOutUnpaid(String page) {
    fillTheBound();
    assertAsksAgain(customer().visit(site, "/book" + hot));
    long charges = site.number("/charges");

    for (int i = 1; i <= SPARE_THREADS + BOUND / 2; i++) {
      waiting.add(send(new Client(), site, page.formatted(hot)));
      awaitWaiting(BOUND + i);
    }

    assertAsksAgain(new Client().visit(site, page.formatted(hot)));
    assertThat(site.number("/charges")).isEqualTo(charges + SPARE_THREADS + BOUND / 2);
    assertThat(site.get(page.formatted("?train=calm"))).isNotEmpty();
  }

  @Test
  void aRequestThatCatchesItsRefusalAndPaysIsNotToldToAskAgain() {
    Client customer = customer();
    fillTheBound();

    assertFails(customer.visit(site, "/payAnyway" + hot));
    assertThat(customer.get(site, "/cart")).isEqualTo(UNTOUCHED);
    assertThat(customer.get(site, "/payAnyway" + hot + "&timed=true")).isEqualTo("no seat");
    assertThat(customer.get(site, "/cart")).isEqualTo("asked 1 and 0, got 0");
  }

  @Test
  void aRefusalKeepsTheCookiesOfFilters() {
    fillTheBound();

    HttpResponse<String> refused = customer().visit(site, "/book" + hot + "&token");

    assertAsksAgain(refused);
    assertThat(refused.headers().allValues("Set-Cookie")).containsExactly("token=next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/bookFromCookie%s", "/bookAsGuest%s&token=noted"})
  void aRequestWhoseCookieMayTellOfItsChangesIsNotRefused(String page) {
    assertWaitsInAFullRoom(page.formatted(hot));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/bookWithReceipt%s&card=1",
        "/bookAsGuest%s&firstFilterPays",
        "/bookChecked%s",
        "/unwatchedFirst/book%s"
      })
  void norIsOneThatHasPaidInACallbackOrAFirstFilter(String page) {
    assertWaitsInAFullRoom(page.formatted(hot));
  }

  @Test
  @ExpectedToFail(value = "unwatched-payment-told-to-retry", withExceptions = AssertionError.class)
  void norIsOneThatHasPaidInAnUnwatchedSetter() {
    assertWaitsInAFullRoom("/bookWithForm" + hot + "&card=1");
  }

  @Test
  void aRequestForAnotherTrainIsServedAtTheSameAddress() {
    assertAnotherTrainIsServedBeside(THREADS);
  }

  @Test
  @ExpectedToFail(value = "busy-address-refuses-bystander", withExceptions = AssertionError.class)
  void soItIsOnceTheSpareThreadsAreUsedUp() {
    assertAnotherTrainIsServedBeside(SPARE_THREADS + BOUND / 2);
  }

  private void assertAnotherTrainIsServedBeside(int payers) {
    fillTheBound();
    assertAsksAgain(customer().visit(site, "/book" + hot));
    for (int i = 1; i <= payers; i++) {
      waiting.add(payFor(hot.substring(hot.indexOf('=') + 1)));
      awaitWaiting(BOUND + i);
    }

    assertThat(payFor("calm").join().statusCode()).isEqualTo(200);
  }

  @Test
  void requestsThatHavePaidAtDifferentPathsLeaveThreadsForOthers() {
    fillTheBound();
    for (int i = 0; i < 2 * THREADS; i++) {
      waiting.add(send(new Client(), site, "/payUnwatched/" + i + hot));
    }

    awaitWaiting(BOUND + 2 * THREADS);
    assertThat(site.get("/payUnwatched?train=calm")).isNotEmpty();
    releaseAndExpectAllServed();
    await(() -> site.number("/mostThreads") == THREADS);
  }

  @Test
  void parallelRequestsThatOnlyWaitForTheirTurnAreNotRefused() {
    Client page = customer();

    List<CompletableFuture<HttpResponse<String>>> parts =
        IntStream.rangeClosed(0, THREADS).mapToObj(any -> send(page, site, "/part")).toList();

    assertThat(parts).map(part -> part.join().statusCode()).containsOnly(200);
  }

  private CompletableFuture<HttpResponse<String>> payFor(String train) {
    Client client = new Client();
    return client.send(
        client.request(site, "/payByHeader").header("Train", train), BodyHandlers.ofString());
  }

  private void assertWaitsInAFullRoom(String page) {
    Client customer = customer();
    fillTheBound();
    assertAsksAgain(customer().visit(site, "/book" + hot));

    CompletableFuture<HttpResponse<String>> answer = send(customer, site, page);

    await(() -> answer.isDone() || site.number("/meter?name=requests.waiting") > BOUND);
    releaseAndExpectAllServed();
    assertThat(answer.join().statusCode()).isEqualTo(200);
  }

  /** The blocker's session is in use on the other node, and the first visitor's on this one. */
  @Test
  void requestsThatWaitForTheirSessionsCountTowardsTheBound() {
    Client first = customer();
    Client bystander = customer();
    waiting.add(send(first, site, "/book" + hot));
    awaitWaiting(1);
    for (int i = 1; i < BOUND; i++) {
      waiting.add(send(i % 2 == 0 ? first : blocker, site, "/cart"));
    }
    awaitWaiting(BOUND);

    List<CompletableFuture<HttpResponse<String>>> clicks = new ArrayList<>();
    for (int i = 0; i < THREADS; i++) {
      clicks.add(send(i % 2 == 0 ? first : blocker, site, "/book" + hot));
    }

    clicks.forEach(click -> assertAsksAgain(click.join()));
    assertThat(bystander.get(site, "/book?train=calm")).isNotEmpty();
    releaseAndExpectAllServed();
    assertThat(site.number("/view/sold" + hot)).isOne();
  }

  @Test
  void noRepeatIsAskedAfterAnUnwatchedInterceptor_orASavedTask() throws IOException {
    String[] settings = {
      "--intercept", "--oneheap.session.lock-timeout=1s", "--oneheap.session.copied-attributes=copy"
    };
    try (SiteNode other = SiteNode.launch(servers, SiteNode.JVM, SaleSite.class, settings)) {
      Client customer = customer();
      assertFails(customer.visit(other.awaitServing(), "/bookSoon" + hot));
      assertAsksAgain(blocker.visit(other, "/bookSoon" + hot));
      assertThat(other.number("/charges")).isOne();

      String quiet = "?train=" + UUID.randomUUID();
      other.get("/open" + quiet);
      CompletableFuture<HttpResponse<String>> purchase =
          send(customer, other, "/bookLater" + quiet);
      await(() -> other.number("/view/sold" + quiet) == 1);
      CompletableFuture<HttpResponse<String>> slow = send(customer, other, "/block" + quiet);
      assertFails(purchase.join());
      other.get("/release");
      assertThat(slow.join().statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aTimedBodyGivesA503OnlyIfItsRequestCanBeRepeated() {
    Client customer = customer();

    assertAsksAgain(customer.visit(site, "/bookSoon" + hot));
    assertThat(List.of(site, holder)).allMatch(it -> customer.get(it, "/cart").equals(UNTOUCHED));
    assertThat(customer.visit(site, "/pay" + hot + "&soon=true").statusCode()).isEqualTo(500);
  }

  @Test
  void aRequestThatHasTakenOrFreedAPermitIsNotToldToAskAgain() {
    assertFails(new Client().visit(site, "/usePermit" + hot));
    assertFails(new Client().visit(site, "/usePermit" + hot + "&frees=true"));
  }

  @Test
  void anUnlockedPathWaitsForNeitherTheSessionNorTheTrain() {
    for (SiteNode node : List.of(site, holder)) {
      assertThat(blocker.get(node, "/view/cart")).isEqualTo(UNTOUCHED);
      assertThat(blocker.get(node, "/view/sold" + hot)).isEqualTo("0");
    }
  }

  @Test
  void anUnlockedPathSeesEachChangeAndLogoutOfAnotherNode() {
    for (int i = 0; i < 20; i++) {
      Client customer = customer();
      Client otherTab = customer.copy();
      assertThat(otherTab.get(site, "/view/cart")).isEqualTo(UNTOUCHED);
      customer.get(holder, "/book?train=calm");
      assertThat(otherTab.get(site, "/view/cart")).isEqualTo("asked 1 and 0, got 1");
      customer.get(holder, "/end");
      assertThat(otherTab.get(site, "/view/cart")).isEqualTo("no session");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cart", "copy", "set", "remove", "end", "id", "timeout", "begin"})
  void aWriteOnAnUnlockedPathThrowsWithTheRemedy(String how) throws IOException {
    Client customer = customer();
    int logged = Files.readString(site.process().log()).length();

    Client asking = how.equals("begin") ? new Client() : customer;
    assertThat(asking.visit(site, "/view/change?how=" + how).statusCode()).isEqualTo(500);
    assertThat(Files.readString(site.process().log()).substring(logged))
        .contains("UnlockedWriteException", "oneheap.session.unlocked-paths");
    assertThat(customer.get(site, "/cart")).isEqualTo(UNTOUCHED);
  }

  private void fillTheBound() {
    for (int i = 0; i < BOUND; i++) {
      waiting.add(send(customer(), site, "/book" + hot));
    }
    awaitWaiting(BOUND);
  }

  private void awaitWaiting(int requests) {
    await(() -> site.number("/meter?name=requests.waiting") == requests);
  }

  private Client customer() {
    Client customer = new Client();
    customer.get(site, "/begin");
    return customer;
  }

  private static CompletableFuture<HttpResponse<String>> send(
      Client client, SiteNode node, String path) {
    return client.send(client.request(node, path), BodyHandlers.ofString());
  }

  private static void assertFails(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.uri() + ": " + response.body()).isEqualTo(500);
    assertThat(response.headers().firstValue("Retry-After")).isEmpty();
  }

  private static void assertAsksAgain(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.uri() + ": " + response.body()).isEqualTo(503);
    assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
  }
}
