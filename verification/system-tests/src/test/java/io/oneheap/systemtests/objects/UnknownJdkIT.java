package io.oneheap.systemtests.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.NodeSpec;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JDK in which one of the agent's hooks finds no place, or may be passed by. */
@Tag("newer-java")
class UnknownJdkIT {
  @TempDir Path patch;

  @Test
  void aJdkThatHasRenamedAPrivateMethodIsRefusedByName() throws IOException {
    assertThat(refusalWith("java/util/TimerThread.class", "mainLoop", "workLoop"))
        .contains("TimerThread.mainLoop", "Use HotSpot 17, 21 or 25")
        .containsPattern("the classes of .* VM \\d+");
  }

  @Test
  void soIsAReleaseThatIsNotTested() throws IOException {
    String version = "(?<=\\x00[\\x02-\\x1f])(17|21|25)";
    assertThat(refusalWith("java/lang/VersionProps.class", version, "19"))
        .contains("Java 19", "Use HotSpot 17, 21 or 25");
  }

  /** Starts the agent on a JDK in which some text of one class is replaced. */
  private String refusalWith(String file, String pattern, String replacement) throws IOException {
    Map<String, String> jdk = Map.of("java.home", TestCluster.jvm().javaHome().toString());
    try (FileSystem image = FileSystems.newFileSystem(URI.create("jrt:/"), jdk)) {
      String classFile = Files.readString(image.getPath("/modules/java.base", file), ISO_8859_1);
      Files.createDirectories(patch.resolve(file).getParent());
      Files.writeString(
          patch.resolve(file), classFile.replaceAll(pattern, replacement), ISO_8859_1);
    }
    try (Program program =
        Program.java(
            patch,
            "--patch-module=java.base=" + patch,
            "-javaagent:" + NodeSpec.agentJar() + "=packages=com.example",
            "-version")) {
      Outcome outcome = program.finish();
      assertThat(outcome.exitCode()).isOne();
      return outcome.err();
    }
  }
}
