package io.oneheap.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** A stand-in for another release: this code, saying that it has another highest level. */
public final class OtherRelease {
  private static final String PROTOCOL =
      Program.ROOT.resolve("common/protocol/target/classes").toString();

  private OtherRelease() {}

  /** Returns the JVM option by which a process runs what is installed in a folder, if anything. */
  public static String optionFor(Path folder) {
    return "-Xbootclasspath/a:" + folder + File.pathSeparator + PROTOCOL;
  }

  public static void install(Path folder, String version, int highestLevel) {
    Path source = folder.resolve("ThisRelease.java");
    try {
      Files.writeString(
          source,
          """
          package io.oneheap.protocol;
          public final class ThisRelease {
            public static final Release RELEASE = new Release("%s", 1, %s);
          }
          """
              .formatted(version, highestLevel));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String[] arguments = {"-cp", PROTOCOL, "-d", folder.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }
}
