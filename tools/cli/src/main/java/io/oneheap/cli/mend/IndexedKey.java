package io.oneheap.cli.mend;

import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Cell;
import io.oneheap.admin.inspect.Shape;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A key's entry in the index that a concurrent map has of its keys with registered values. It must
 * go with the key, or a purge would keep it.
 */
public record IndexedKey(long map, Change removal) {
  /** The slot of the map's own object that refers to the index. */
  private static final int INDEX_SLOT = 2;

  /**
   * Returns null if the map's entry has none. Only the program could tell where, so it searches.
   */
  public static @Nullable IndexedKey find(Browser browser, long map, Cell entry)
      throws IOException {
    Object key = entry.key();
    boolean mayBeIndexed =
        entry.shape() == Shape.BUCKET && (key instanceof Composite || key instanceof Ref);
    long index = mayBeIndexed ? browser.referenceIn(map, INDEX_SLOT) : 0;
    if (index == 0) {
      return null;
    }
    Browser.Cells whole = browser.cells(index, Integer.MAX_VALUE).orElseThrow();
    List<Cell> found =
        whole.shape() == Shape.HASHED
            ? whole.first().stream().filter(cell -> Objects.equals(cell.key(), key)).toList()
            : browser.inBuckets(index, entry.type(), 1, cell -> Objects.equals(cell.key(), key));
    return found.isEmpty() ? null : new IndexedKey(map, new Change(found, null));
  }

  /** Nodes change the index under the map's guard. */
  Stream<Long> locks() {
    return Stream.concat(removal.innerLocks().stream(), Stream.of(Ids.guard(map)));
  }
}
