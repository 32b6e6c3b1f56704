package io.oneheap.runtime.jvm;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line is obeyed or refused however it was saved, and never ignored. */
class RenamesTest {
  private static final String NAME = Status.class.getName() + "#CANCELLED";

  enum Status {
    CANCELLED
  }

  @TempDir Path classes;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF%s = CANCELED\r\n",
        "%s = CANCELED  # the spelling",
        "%s\u00a0=\t\"CANCELED\"\u00a0"
      })
  void aLineIsReadAsPeopleWriteIt(String form) throws IOException {
    assertThat(firstName(form.formatted(NAME), UTF_8)).isEqualTo("CANCELED");
  }

  @Test
  void soIsAFileFromPowerShell() throws IOException {
    assertThat(firstName("\uFEFF" + NAME + " = CANCELED", UTF_16LE)).isEqualTo("CANCELED");
  }

  @Test
  void aDotBeforeANestedEnumIsRefused() {
    assertThatThrownBy(() -> firstName(NAME.replace('$', '.') + " = CANCELED", UTF_8))
        .hasMessageContaining("Write it as " + NAME);
  }

  @Test
  void soAreTwoFirstNames() {
    assertThatThrownBy(() -> firstName(NAME + " = CANCELED\n" + NAME + " = VOID", UTF_8))
        .hasMessageContaining("exactly one old name");
  }

  private String firstName(String text, Charset encoding) throws IOException {
    Files.createDirectory(classes.resolve("META-INF"));
    Files.writeString(classes.resolve(Renames.FILE), text, encoding);
    try (var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()}, null)) {
      Renames renames = new Renames(List.of(loader));
      return renames.ofMembers(Status.class, List.of("CANCELLED")).get("CANCELLED");
    }
  }
}
