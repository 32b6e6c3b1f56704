package io.oneheap.node.engine.conflicts;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.object.Handle;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuspectsTest {
  private static final int LIST = 0;

  /** As the runtime names them: a field by its class, and anything else by its object. */
  private static final Names NAMES =
      new Names() {
        @Override
        public String ofSlot(Handle object, int slot) {
          return object.type() == LIST || slot < 0
              ? "the contents of #" + object.id()
              : "Class" + object.type() + ".field" + slot;
        }

        @Override
        public String ofLock(Handle lock) {
          return lock.toString();
        }
      };

  private final Suspects suspects = new Suspects(NAMES);

  @Test
  void everyFieldIsNamedOnce_howeverManyObjectsAndFieldsWereWritten() {
    for (int id = 0; id < 1000; id++) {
      suspects.add(Handle.create(id + 1, id % 10 + 1), IntStream.range(0, 6).toArray());
    }
    assertThat(suspects.describe().split(" or ", -1)).hasSize(60).contains("Class10.field5");
  }

  @Test
  void manyCollectionsHideNoField() {
    for (int id = 1; id <= 1000; id++) {
      suspects.add(Handle.create(id, LIST), new int[] {0, 1});
    }
    suspects.add(Handle.create(1001, 1), new int[] {2});
    assertThat(suspects.describe())
        .startsWith("Class1.field2 or the contents of #1 or ")
        .endsWith("#32 or another array or collection");
  }
}
