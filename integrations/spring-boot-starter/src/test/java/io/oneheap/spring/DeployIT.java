package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.trips.TripSite;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two releases of an application, side by side. */
@Timeout(180)
class DeployIT {
  private static final String FARES =
      """
      package com.example.trips;

      import jakarta.servlet.http.HttpSession;
      import org.springframework.web.bind.annotation.*;

      @RestController
      class Fares {
        @GetMapping("/fare")
        static String fare(HttpSession session) {
          Object %s, %s;
          if (Trip.of(session).extra == null) {
            Trip.of(session).extra = student;
          }
          return Trip.of(session).extra.toString();
        }
      }
      """;

  private static final String TICKETS =
      """
      package com.example.trips;

      import jakarta.servlet.http.HttpSession;
      import org.springframework.web.bind.annotation.*;

      @RestController
      class Fares {
        static class Ticket implements java.io.Serializable { int uses; %s }

        @GetMapping("/ticket")
        static String ticket(HttpSession session, String meal) {
          if (Trip.of(session).extra == null) {
            Trip.of(session).extra = new Ticket();
          }
          Ticket ticket = (Ticket) Trip.of(session).extra;
          return %s;
        }
      }
      """;

  private static final String BAGS =
      """
      package com.example.trips;
      import jakarta.servlet.http.HttpSession;
      import java.util.*;
      import org.springframework.web.bind.annotation.*;
      @org.springframework.stereotype.Component
      @org.springframework.web.context.annotation.SessionScope
      class Bag implements org.springframework.beans.factory.DisposableBean {
        static volatile String destroyed = "nothing";
        final List<String> seats = new ArrayList<>();
        String add(String seat) { seats.add(seat); return "" + seats; }
        public void destroy() { destroyed = "" + seats; }
      }
      @RestController
      class Fares {
        private final Bag bag;
        Fares(Bag bag) { this.bag = bag; }
        @GetMapping("/bag")
        String add(String seat) { return bag.add(seat); }
        @GetMapping("/bag/names")
        String names(HttpSession session) {
          return "" + Collections.list(session.getAttributeNames()).stream().filter(it -> it.startsWith("scoped")).toList();
        }
        @GetMapping("/bag/end")
        String end(HttpSession session) { session.invalidate(); return Bag.destroyed; }
      }
      """;

  /** A release gives the fields of a quote, their values, the class of a stop, and the tiers. */
  private static final String QUOTES =
      """
      package com.example.trips;

      import java.util.*;
      import java.util.concurrent.atomic.AtomicInteger;
      import org.springframework.cache.*;
      import org.springframework.cache.annotation.EnableCaching;
      import org.springframework.web.bind.annotation.*;

      @RestController
      @EnableCaching
      class Fares {
        record Quote(%1$s) {}
        record %3$s(String name) {}
        enum Tier { PLAIN, %4$s }
        record Offer(Quote quote) {}
        record Same(Tier tier, List<String> notes) {}

        static final AtomicInteger LOADS = new AtomicInteger();
        @org.springframework.beans.factory.annotation.Autowired CacheManager caches;

        static Object load(String what) {
          LOADS.incrementAndGet();
          return switch (what) {
            case "quote" -> new Quote(%2$s);
            case "quotes" -> Map.of("York", new ArrayList<>(List.of(new Quote(%2$s))));
            case "offers" -> { // Only the last has a quote.
              List<Offer> offers = new ArrayList<>();
              while (offers.size() < 100) offers.add(new Offer(null));
              offers.add(new Offer(new Quote(%2$s)));
              yield offers;
            }
            case "stops" -> new ArrayList<>(List.of(new %3$s("York")));
            case "tier" -> new Same(Tier.%4$s, null);
            default -> new Same(Tier.PLAIN, new ArrayList<>(List.of("quiet")));
          };
        }

        @GetMapping("/cached")
        @SuppressWarnings("unchecked")
        String cached(String what, String key, String how) {
          Cache cache = caches.getCache("quotes");
          if ("bare".equals(how)) { // As an earlier agent stores it, with no shape.
            ((Map<Object, Object>) cache.getNativeCache()).put(what + key, load(what));
          }
          return "" + cache.get(what + key, () ->
              "nested".equals(how) ? cache.get("inner" + what, () -> load(what)) : load(what));
        }

        @GetMapping("/quoteLoads")
        int loads() { return LOADS.get(); }
      }
      """;

  @Test
  void aCachedResultOfAnotherShapeIsAMiss_andOfTheSameAHit(@TempDir Path directory)
      throws IOException {
    String before = QUOTES.formatted("int fare", "40", "Stop", "GOLD");
    String after = QUOTES.formatted("int fare, int fee", "40, 5", "Station", "FIRST");
    Map<String, List<String>> shown =
        Map.of(
            "quote", List.of("Quote[fare=40]", "Quote[fare=40, fee=5]"),
            "quotes", List.of("Quote[fare=40]", "Quote[fare=40, fee=5]"),
            "stops", List.of("Stop[name=York]", "Station[name=York]"),
            "tier", List.of("GOLD", "FIRST"));
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), before);
        SiteNode next = launch(servers, directory.resolve("next"), after)) {
      old.awaitServing();
      next.awaitServing();
      for (String how : List.of("plain", "bare", "nested")) {
        String first = "/cached?how=%s&key=%1$s&what=".formatted(how);
        String later = "/cached?key=%s&what=".formatted(how);
        shown.forEach(
            (what, pages) -> {
              assertThat(old.get(first + what)).contains(pages.get(0));
              assertThat(next.get(later + what)).as(how).contains(pages.get(1));
              long loads = next.number("/quoteLoads");
              assertThat(next.get(later + what)).contains(pages.get(1));
              assertThat(next.number("/quoteLoads")).isEqualTo(loads);
              assertThat(old.get(later + what)).as(how).contains(pages.get(0));
            });

        long loads = next.number("/quoteLoads");
        assertThat(old.get(first + "same")).isEqualTo(next.get(later + "same"));
        assertThat(next.number("/quoteLoads")).as(how).isEqualTo(loads);
      }

      assertThat(old.get("/cached?how=nested&key=k&what=offers")).contains("fare=40]");
      assertThat(next.get("/cached?key=k&what=offers")).contains("fee=5");
    }
  }

  @Test
  void soIsALongResultOfAnEarlierAgent(@TempDir Path directory) throws IOException {
    String before = QUOTES.formatted("int fare", "40", "Stop", "GOLD");
    String after = QUOTES.formatted("int fare, int fee", "40, 5", "Stop", "GOLD");
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), before);
        SiteNode next = launch(servers, directory.resolve("next"), after)) {
      old.awaitServing().get("/cached?how=bare&key=k&what=offers");
      assertThat(next.awaitServing().get("/cached?key=k&what=offers")).contains("fee=5");
    }
  }

  @Test
  void aCachedResultThatIsAlsoStoredKeepsARenamedField(@TempDir Path directory) throws IOException {
    assertKeepsRenamedField(directory, "result", "quote", "quotes", "offers");
  }

  @Test
  @ExpectedToFail(value = "kept-result-loses-renamed-field", withExceptions = AssertionError.class)
  void soDoesAPartOfOne(@TempDir Path directory) throws IOException {
    assertKeepsRenamedField(directory, "((List<?>) result).get(100)", "offers");
  }

  private static void assertKeepsRenamedField(Path directory, String part, String... results)
      throws IOException {
    String kept =
        """
        @GetMapping("/kept")
        String kept(String what) {
          Object result = caches.getCache("quotes").get(what, () -> load(what));
          return "" + io.oneheap.Heap.connect().root("kept" + what, () -> PART);
        }
        @GetMapping("/quoteLoads")
        """
            .replace("PART", part);
    String code = QUOTES.replace("@GetMapping(\"/quoteLoads\")", kept);
    String before = code.formatted("int fare", "40", "Stop", "GOLD");
    String after = code.formatted("int price", "40", "Stop", "GOLD");
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), before);
        SiteNode next = launch(servers, directory.resolve("next"), after)) {
      old.awaitServing().get("/cached?key=k&what=quote");
      for (String what : results) {
        String page = "/kept?what=" + what;
        assertThat(new Client().visit(next.awaitServing(), page).statusCode()).isEqualTo(500);
        assertThat(old.get(page)).contains("fare=40");
        assertThat(next.get("/cached?how=nested&key=n&what=" + what)).contains("price=40");
      }
      assertThat(next.process().log()).content().contains("Quote#price = fare");
    }
  }

  @Test
  void aPartOfACopyThatAnOldNodeSharesKeepsItsNewFields(@TempDir Path directory)
      throws IOException {
    String sharing =
        TICKETS.formatted("", "\"\" + io.oneheap.Heap.connect().root(\"sold\", () -> ticket).uses");
    String withMeal =
        TICKETS.formatted(
            """
            String meal, note = "none"; long price = 5; Ticket back; java.util.List<String> stops;
            String order(String dish) {
              meal = dish; note = null; price = 0; back = new Ticket(); back.back = this;
              stops = new java.util.ArrayList<>(java.util.List.of("York"));
              return "";
            }
            String show() { return meal + note + price + stops + back.price + (back.back == this); }
            """,
            "meal == null ? ticket.show() : ticket.order(meal)");
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), sharing);
        SiteNode next = launch(servers, directory.resolve("next"), withMeal)) {
      Client user = new Client();
      user.get(next.awaitServing(), "/begin");
      user.get(next, "/ticket?meal=soup");
      user.get(old.awaitServing(), "/ticket");
      assertThat(user.get(next, "/ticket")).isEqualTo("soupnull0[York]5true");
    }
  }

  @Test
  void anonymousClassesThatSwapPlacesAreRefusedInACopy(@TempDir Path directory) throws IOException {
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), "student", "staff");
        SiteNode next = launch(servers, directory.resolve("next"), "staff", "student")) {
      Client user = new Client();
      user.get(old.awaitServing(), "/begin");
      assertThat(user.get(old, "/fare")).isEqualTo("student");

      assertThat(user.visit(next.awaitServing(), "/fare").statusCode()).isEqualTo(500);
      assertThat(Files.readString(next.process().log())).contains("may have changed places");
      assertThat(user.get(old, "/fare")).isEqualTo("student");
    }
  }

  @Test
  void aNewFieldOfACopyHasItsInitializersValue_orIsRefused(@TempDir Path directory)
      throws IOException {
    String added =
        "int percent = 100; java.util.List<String> tags = new java.util.ArrayList<>(); String none;";
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), withFields("", "0"));
        SiteNode next =
            launch(servers, directory.resolve("next"), withFields(added, "percent + tags + none"));
        SiteNode vague =
            launch(
                servers,
                directory.resolve("vague"),
                withFields("long made = System.nanoTime();", "made"))) {
      Client user = new Client();
      user.get(old.awaitServing(), "/begin");
      assertThat(user.get(old, "/fare")).isEqualTo("0");
      assertThat(user.get(next.awaitServing(), "/fare")).isEqualTo("100[]null");
      assertThat(user.visit(vague.awaitServing(), "/fare").statusCode()).isEqualTo(500);
      assertThat(Files.readString(vague.process().log())).contains("Fare#made = default");
    }
  }

  @Test
  void aCachedResultNeedsNoLineForARenamedField(@TempDir Path directory) throws IOException {
    String before = QUOTES.formatted("int fare", "40", "Stop", "GOLD");
    String after = QUOTES.formatted("int price", "45", "Stop", "GOLD");
    String stored =
        """
        @GetMapping("/stored")
        String stored(String as) {
          return "" + io.oneheap.Heap.connect().root("quote" + as, () -> load("quote"));
        }
        @GetMapping("/quoteLoads")
        """;
    UnaryOperator<String> storing = code -> code.replace("@GetMapping(\"/quoteLoads\")", stored);
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), storing.apply(before));
        SiteNode next = launch(servers, directory.resolve("next"), storing.apply(after));
        SiteNode later = launch(servers, directory.resolve("later"), storing.apply(after))) {
      String cached = "/cached?key=k&what=quote";
      assertThat(old.awaitServing().get(cached)).isEqualTo("Quote[fare=40]");
      assertThat(old.get("/stored")).isEqualTo("Quote[fare=40]");
      assertThat(next.awaitServing().get(cached)).isEqualTo("Quote[price=45]");
      assertThat(next.get(cached)).isEqualTo("Quote[price=45]");
      assertThat(next.number("/quoteLoads")).isOne();
      for (SiteNode node : List.of(next, later.awaitServing())) {
        assertThat(new Client().visit(node, "/stored").statusCode()).isEqualTo(500);
        assertThat(Files.readString(node.process().log())).contains("Quote#price = fare");
      }
      assertThat(later.get(cached)).isEqualTo("Quote[price=45]");
      assertThat(new Client().visit(next, "/stored?as=new").statusCode()).isEqualTo(500);
      assertThat(old.get("/stored?as=new")).isEqualTo("Quote[fare=40]");
    }
  }

  @Test
  void aFieldOfACopyThatIsRenamedWithNoLineIsRefused(@TempDir Path directory) throws IOException {
    String renamed = withFields("long cents;", "cents");
    Path listed = withRenames(directory.resolve("listed"), "~Fare#cents = balance");
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old =
            launch(servers, directory.resolve("old"), withFields("long balance = 50;", "balance"));
        SiteNode unlisted = launch(servers, directory.resolve("unlisted"), renamed);
        SiteNode next = launch(servers, listed, renamed)) {
      Client user = new Client();
      user.get(old.awaitServing(), "/begin");
      assertThat(user.get(old, "/fare")).isEqualTo("50");
      assertThat(user.visit(unlisted.awaitServing(), "/fare").statusCode()).isEqualTo(500);
      assertThat(Files.readString(unlisted.process().log())).contains("Fare#cents = balance");
      assertThat(user.get(next.awaitServing(), "/fare")).isEqualTo("50");
    }
  }

  @Test
  void aRenamedSessionBeanKeepsItsContentsOnBothReleases(@TempDir Path directory)
      throws IOException {
    Path listed = withRenames(directory.resolve("next"), "~Trolley = ~Bag");
    try (LocalCluster servers =
            LocalCluster.start(directory.resolve("heap"), SiteNode.SERVERS.withSize(1));
        SiteNode old = launch(servers, directory.resolve("old"), BAGS).awaitServing();
        SiteNode next = launch(servers, listed, BAGS.replace("Bag", "Trolley")).awaitServing()) {
      for (List<SiteNode> nodes : List.of(List.of(old, next), List.of(next, old))) {
        Client user = new Client();
        assertThat(user.get(nodes.get(0), "/bag?seat=1A")).isEqualTo("[1A]");
        assertThat(user.get(nodes.get(1), "/bag?seat=2B")).isEqualTo("[1A, 2B]");
        assertThat(user.get(nodes.get(0), "/bag?seat=3C")).isEqualTo("[1A, 2B, 3C]");
        assertThat(user.get(next, "/bag/names")).isEqualTo("[scopedTarget.trolley]");
        assertThat(user.get(nodes.get(1), "/bag/end")).endsWith("[1A, 2B, 3C]");
      }
    }
  }

  private static Path withRenames(Path classes, String line) throws IOException {
    Path lists = Files.createDirectories(classes.resolve("META-INF"));
    Files.writeString(
        lists.resolve("oneheap-renames.properties"), line.replace("~", "com.example.trips."));
    return classes;
  }

  private static String withFields(String fields, String shown) {
    return FARES.formatted("student = new Fare()", "unused")
        + "class Fare implements java.io.Serializable { int uses; %s public String toString() { return \"\" + %s; } }"
            .formatted(fields, shown);
  }

  private static SiteNode launch(LocalCluster servers, Path classes, String first, String second)
      throws IOException {
    return launch(servers, classes, FARES.formatted(fare(first), fare(second)));
  }

  private static SiteNode launch(LocalCluster servers, Path classes, String code)
      throws IOException {
    Path source = Files.createDirectories(classes).resolve("Fares.java");
    Files.writeString(source, code);
    String[] arguments = {"-proc:none", "-parameters", "-d", classes.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    List<String> path = List.of(classes.toString(), System.getProperty("java.class.path"));
    return SiteNode.launch(
        servers, path, TripSite.class, "--oneheap.session.copied-attributes=trip");
  }

  /** Its field can change, so a listed attribute copies it. */
  private static String fare(String name) {
    return "%1$s = new java.io.Serializable() { int uses; public String toString() { return \"%1$s\"; } }"
        .formatted(name);
  }
}
