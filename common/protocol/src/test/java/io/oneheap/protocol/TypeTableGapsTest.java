package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.TypeTableFormat.Field;
import java.util.List;
import org.junit.jupiter.api.Test;

class TypeTableGapsTest {
  @Test
  void aGapHidesNoFieldAndGrowsWithEachRecovery() {
    List<Field> fields = List.of(new Field("seat", "int"));
    Composite plain = TypeTableFormat.encode(fields);
    Composite once = TypeTableGaps.withGap(plain);
    Composite twice = TypeTableGaps.withGap(once);

    assertThat(TypeTableGaps.fillers(plain)).isEmpty();
    assertThat(TypeTableGaps.fillers(once)).hasSize(64);
    assertThat(TypeTableGaps.fillers(twice)).hasSize(128);
    assertThat(TypeTableFormat.decode(twice)).isEqualTo(fields);
  }
}
