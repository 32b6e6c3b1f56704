package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.swing.JLabel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The JDK's own {@code ==}, on a string that another node has stored. */
@Tag("newer-java")
class JdkComparisonsIT extends TwoNodes {
  /** Its look and feel compares a property's name with a literal. */
  private static final class Label extends JLabel {
    private static final long serialVersionUID = 1;
    private String text;

    @Override
    public String getText() {
      return text;
    }

    void change(String property, String value) {
      text = value;
      firePropertyChange(property, null, value);
    }
  }

  @Test
  void swingKnowsAStoredLiteral() {
    share(() -> new ArrayList<>(List.of("text")))
        .on(
            bob,
            names -> {
              System.setProperty("java.awt.headless", "true");
              Label label = new Label();
              label.change(names.get(0), "<html><b>sold</b>");
              assertThat(label.getClientProperty("html")).isNotNull();
            });
  }

  @Test
  void soDoesAShortCutOfJavaBase() {
    share(() -> new Box("text"))
        .on(bob, box -> assertThat(Objects.compare(box.value, "text", (one, other) -> 1)).isZero());
  }

  @Test
  @ExpectedToFail(
      value = "jdk-tells-string-from-literal: only the program's own literals are looked up",
      withExceptions = AssertionError.class)
  void alsoOnALiteralOfTheJdks() {
    share(() -> new Box(ChronoUnit.MILLENNIA.name()))
        .on(
            bob,
            box -> {
              Object literal = ChronoUnit.MILLENNIA.name();
              assertThat(Objects.compare(box.value, literal, (one, other) -> 1)).isZero();
            });
  }
}
