package io.oneheap.systemtests.objects;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.NodeSpec;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JVM has no memory to hand the agent a class, since its file is too large for the heap. */
class UnwovenClassIT {
  private static final int PADDING_BYTES = 24 << 20;
  private static final String SOURCE =
      """
      package app;

      public class Main {
        public static void main(String[] arguments) throws Exception {
          switch (arguments[0]) {
            case "lookup" -> {
              byte[] file = new byte[(int) new java.io.File("Large.class").length()];
              new java.io.RandomAccessFile("Large.class", "r").readFully(file);
              java.lang.invoke.MethodHandles.lookup().defineClass(file);
            }
            case "wait" -> {
              new Large();
              Thread.sleep(Long.MAX_VALUE);
            }
            default -> new Large();
          }
          System.out.println("went on");
        }
      }

      class Large {}
      """;

  @TempDir static Path directory;

  @BeforeAll
  static void build() throws IOException {
    Path source = Files.writeString(directory.resolve("Main.java"), SOURCE);
    String[] options = {"--release", "17", "-d", directory.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
    byte[] large = padded(Files.readAllBytes(directory.resolve("app/Large.class")));
    Files.delete(directory.resolve("app/Large.class"));
    Files.write(directory.resolve("Large.class"), large);
    try (JarOutputStream jar =
        new JarOutputStream(Files.newOutputStream(directory.resolve("app.jar")))) {
      jar.putNextEntry(new JarEntry("app/Main.class"));
      Files.copy(directory.resolve("app/Main.class"), jar);
      jar.putNextEntry(new JarEntry("app/Large.class"));
      jar.write(large);
    }
  }

  /** Turns the class's last attribute, the name of its source, into an unknown and large one. */
  private static byte[] padded(byte[] classFile) {
    byte[] large = Arrays.copyOf(classFile, classFile.length + PADDING_BYTES);
    large[new String(classFile, US_ASCII).indexOf("SourceFile")] = 'X';
    ByteBuffer.wrap(large).putInt(classFile.length - 6, 2 + PADDING_BYTES);
    return large;
  }

  @Test
  void aClassFromALookupEndsTheProcess() {
    assertHalted(run("-Xmx70m", "-cp", ".", "app.Main", "lookup"));
  }

  @Test
  void aClassFromAnArchiveEndsTheProcess() throws IOException {
    Files.write(directory.resolve("classes"), List.of("app/Main", "app/Large"));
    String archive = "-XX:SharedArchiveFile=app.jsa";
    try (Program dump =
        Program.java(
            directory,
            "-Xshare:dump",
            archive,
            "-XX:SharedClassListFile=classes",
            "-cp",
            "app.jar")) {
      dump.finish().succeeded();
    }
    assertHalted(run("-Xmx20m", "-Xshare:on", archive, "-cp", "app.jar", "app.Main", "new"));
  }

  @Test
  void aClassFromTheBootClassPathEndsTheProcess() {
    assertHalted(run("-Xmx20m", "-Xbootclasspath/a:app.jar", "app.Main", "wait"));
  }

  @Test
  void withEnoughMemoryTheClassLoads() {
    Outcome outcome = run("-Xmx256m", "-Xbootclasspath/a:app.jar", "app.Main", "new");
    assertThat(outcome.succeeded().out()).contains("went on");
  }

  private static Outcome run(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add("-XX:+UseG1GC");
    command.add("-javaagent:" + NodeSpec.agentJar() + "=packages=com.example");
    command.addAll(List.of(arguments));
    try (Program program = Program.java(directory, command.toArray(String[]::new))) {
      return program.finish();
    }
  }

  private static void assertHalted(Outcome outcome) {
    assertThat(outcome.err()).contains("the class is not woven", "Raise -Xmx");
    assertThat(outcome.out()).doesNotContain("went on");
    assertThat(outcome.exitCode()).isOne();
  }
}
