package io.oneheap.runtime.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapSetupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackagesTest {
  @Test
  void aPackageCoversItsSubpackagesAndNoLongerName() {
    Packages packages = Packages.fromAgentOptions("packages=com.a,org.b");
    assertThat(packages.contain("com/a/Cart")).isTrue();
    assertThat(packages.contain("org/b/deep/Cart$Item")).isTrue();
    assertThat(packages.contain("com/ab/Cart")).isFalse();
  }

  @Test
  void aWidePackageLeavesOneHeapItselfAlone() {
    Packages packages = Packages.fromAgentOptions("packages=io");
    assertThat(packages.contain("io/oneheap/Heap")).isFalse();
    assertThat(packages.contain("io/oneheap/runtime/sharing/Shared")).isFalse();
    assertThat(packages.contain("io/example/Cart")).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "                     | it has no options",
        "package=com.a        | does not start with",
        "packages=            | \"\" is not the name of a package",
        "packages=com.a,      | \"\" is not the name of a package",
        "packages=com.a.*     | \"com.a.*\" is not the name of a package",
        "packages=com/a       | \"com/a\" is not the name of a package",
        "packages=a,servers=b | \"servers=b\" is not the name of a package",
        "packages=java.util   | java.util belongs to the JDK"
      })
  void badOptionsNameTheFlawAndShowAnExample(String options, String flaw) {
    assertThatThrownBy(() -> Packages.fromAgentOptions(options))
        .isInstanceOf(HeapSetupException.class)
        .hasMessageContainingAll(flaw, "=packages=com.example");
  }
}
