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

  private static SiteNode launch(LocalCluster servers, Path classes, String first, String second)
      throws IOException {
    Path source = Files.createDirectories(classes).resolve("Fares.java");
    Files.writeString(source, FARES.formatted(fare(first), fare(second)));
    String[] arguments = {"-proc:none", "-d", classes.toString(), source.toString()};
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
