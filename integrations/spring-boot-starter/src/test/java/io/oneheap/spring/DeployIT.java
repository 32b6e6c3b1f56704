package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.trips.TripSite;
import io.oneheap.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
