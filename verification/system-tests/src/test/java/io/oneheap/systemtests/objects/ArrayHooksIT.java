package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.systemtests.harness.Labels;
import io.oneheap.unwoven.Catalog;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The hooks on arrays keep what the JVM would do with a type out of reach, or an exception. */
class ArrayHooksIT extends TwoNodes {
  @Test
  void anElementsClassNeedNotBePublic() {
    alice.run(heap -> assertThat(Catalog.has(Catalog.shelves()[0][0])).isTrue());
  }

  @Test
  void aSharedArrayOfSuchElementsThrowsOnlyWhereTheirClassIsNeeded() {
    share(Labels::new)
        .on(
            bob,
            labels -> {
              Object first = labels.all[0];
              assertThat(first).isNotNull();
              assertThatThrownBy(() -> labels.has(labels.all[0]))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("Labels$Label", "public", "Array.get");
            });
  }

  private static long readShort(byte[] buffer, long count) {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(new byte[] {1, 2}));
    try {
      synchronized (buffer) {
        in.readFully(buffer);
      }
    } catch (EOFException e) {
      return count + 1;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    return count;
  }

  @Test
  void bytesThatWereReadBeforeAnExceptionAreKept() {
    Root<byte[]> root = share(() -> new byte[4]);
    root.on(bob, buffer -> assertThat(readShort(buffer, 6)).isEqualTo(7));
    root.locked(alice, buffer -> assertThat(buffer.clone()).containsExactly(1, 2, 0, 0));
  }

  @Test
  void soAreElementsThatWereStoredBeforeOne() {
    Root<String[]> root = share(() -> new String[2]);
    root.locked(
        bob,
        names ->
            assertThatThrownBy(() -> new Box(Arrays.<Object>asList("Ann", 7).toArray(names)))
                .isInstanceOf(ArrayStoreException.class));
    root.locked(alice, names -> assertThat(names[0]).isEqualTo("Ann"));
  }

  @Test
  void andThoseThatWereCopiedBeforeOne() {
    Root<String[]> root = share(() -> new String[] {"a", "b", "c"});
    root.locked(
        bob,
        names ->
            assertThatThrownBy(() -> System.arraycopy(new Object[] {null, 7, "z"}, 0, names, 0, 3))
                .isInstanceOf(ArrayStoreException.class));
    root.locked(alice, names -> assertThat(names.clone()).containsExactly(null, "b", "c"));
  }
}
