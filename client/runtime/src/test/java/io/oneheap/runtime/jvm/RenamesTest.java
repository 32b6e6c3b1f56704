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

  record Basket(int total) {}

  @TempDir Path classes;

  @Test
  void aByteOrderMarkIsNoPartOfTheFirstLine() throws IOException {
    assertThat(firstName("\uFEFF" + NAME + " = CANCELED\r\n", UTF_8)).isEqualTo("CANCELED");
  }

  @Test
  void aFileFromPowerShellIsRead() throws IOException {
    assertThat(firstName("\uFEFF" + NAME + " = CANCELED", UTF_16LE)).isEqualTo("CANCELED");
  }

  @Test
  void aFieldKeepsTheNameThatItsCommentGaveIt() throws IOException {
    String line = Basket.class.getName() + "#total = sum  # since 2.0";
    assertThat(read(line, UTF_8).ofMember(Basket.class, "total")).isEqualTo("sum  # since 2.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CANCELED  # the spelling", "\"CANCELED\"", "Status#CANCELED"})
  void aConstantsFirstNameIsRefusedUnlessItIsAlone(String value) {
    assertThatThrownBy(() -> firstName(NAME + " = " + value, UTF_8))
        .hasMessageContaining("needs its first name alone");
  }

  @ParameterizedTest
  @ValueSource(chars = {'$', '#'})
  void aDotInItsNameIsRefused(char meant) {
    assertThatThrownBy(() -> firstName(NAME.replace(meant, '.') + " = CANCELED", UTF_8))
        .hasMessageContaining("Write it as " + NAME);
  }

  @Test
  void soAreTwoFirstNames() {
    assertThatThrownBy(() -> firstName(NAME + " = CANCELED\n" + NAME + " = VOID", UTF_8))
        .hasMessageContaining("exactly one old name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in progress", "on-hold", "won't fix", "C#"})
  void aFirstNameThatOnlyKotlinAllowsIsObeyed(String value) throws IOException {
    assertThat(firstName(NAME + " = " + value, UTF_8)).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_%s = OLD", "%s_= OLD", "%s_=_OLD", "%s =_OLD", "%s = OLD_", "%s_OLD"})
  void aNoBreakSpaceIsNamed(String line) {
    assertThatThrownBy(() -> firstName(line.replace('_', '\u00A0').formatted(NAME), UTF_8))
        .hasMessageContaining("<NO-BREAK SPACE>");
  }

  private String firstName(String text, Charset encoding) throws IOException {
    return read(text, encoding).ofMembers(Status.class, List.of("CANCELLED")).get("CANCELLED");
  }

  private Renames read(String text, Charset encoding) throws IOException {
    Files.createDirectory(classes.resolve("META-INF"));
    Files.writeString(classes.resolve(Renames.FILE), text, encoding);
    try (var loader = new URLClassLoader(new URL[] {classes.toUri().toURL()}, null)) {
      return new Renames(List.of(loader));
    }
  }
}
