package io.oneheap.store;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.store.index.MapIndex;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.snapshot.ObjectSnapshot;
import java.util.function.LongConsumer;

/**
 * A store's part in moving partitions between stripes. Objects on their way in or out are
 * <i>hidden</i>: they take room and are in snapshots, but no reader sees them.
 */
public final class Transit {
  private final ObjectStore store;
  private final Cells cells;
  private final MapIndex maps;
  private Partitions hidden = Partitions.NONE;

  Transit(ObjectStore store, Cells cells, MapIndex maps) {
    this.store = store;
    this.cells = cells;
    this.maps = maps;
  }

  public Partitions hidden() {
    return hidden;
  }

  /** Hides these partitions, and shows all others. */
  public void hide(Partitions partitions) {
    hidden = partitions;
    maps.hide(partitions);
  }

  /** Returns a partition's share of {@link ObjectStore#usedBytes}, hidden or not. */
  public long bytesOf(int partition) {
    return cells.usedBytes(partition);
  }

  public long bytesOf(Partitions partitions) {
    return partitions.stream().mapToLong(this::bytesOf).sum();
  }

  /** Returns a walk that finds the objects of some partitions, hidden or not. */
  public CellWalk find(Partitions partitions, LongConsumer found) {
    return new CellWalk(
        cells,
        cell -> {
          boolean isWanted = partitions.hold(cell.id());
          if (isWanted) {
            found.accept(cell.id());
          }
          return isWanted;
        });
  }

  /** Stores the versions in a snapshot's chunk, in place of any others. Stamp 0 stands for none. */
  public void replace(Input chunk) {
    ObjectSnapshot.read(
        chunk,
        (id, version, locks, fate) -> {
          erase(id);
          if (version.stamp() != 0) {
            store.restore(id, version, locks, fate);
          }
        });
  }

  /** Removes an object if it is here, and hidden. */
  public void erase(long id) {
    Cell cell = hidden.hold(id) ? cells.find(id) : null;
    if (cell != null) {
      store.verdict().forget(cell);
      store.remove(cell);
    }
  }
}
