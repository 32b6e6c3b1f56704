package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Two versions of a class that work a transient cache out in different ways. */
class EditedCachesIT extends TwoVersions {
  private static final String PARTY =
      """
      {
        final List<String> names = new ArrayList<>(List.of("Ann", "Bob"));
        transient String label;
        public String toString() {
          if (label == null) { label = String.join("+", names); }
          return label;
        }
      }
      """;

  @Test
  void eachVersionFillsItsOwn() throws Exception {
    deploy(alice, "Party", PARTY);
    deploy(bob, "Party", PARTY.replace("+", " and "));
    Root<Box> root = share(Box::new);
    root.locked(alice, box -> box.value = deployed.getConstructor().newInstance());
    root.locked(alice, box -> assertThat(box.value.toString()).isEqualTo("Ann+Bob"));
    root.locked(bob, box -> assertThat(box.value.toString()).isEqualTo("Ann and Bob"));
  }
}
