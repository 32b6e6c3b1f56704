package io.oneheap.cli.mend;

import io.oneheap.admin.inspect.Cell;
import io.oneheap.admin.inspect.Shape;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.types.TypeTable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change to one cell, written as the runtime's own collections would write it.
 *
 * @param path the cells that were read to get there, and last the one to change
 * @param value null to remove the cell
 * @param indexed the map's second copy of a key that is removed, if it has one
 */
public record Change(List<Cell> path, @Nullable NewValue value, @Nullable IndexedKey indexed) {
  /** The sequences whose slots are their elements, and nothing else. */
  private static final String LISTS =
      "java\\.util\\.(ArrayList|LinkedList|concurrent\\.CopyOnWriteArrayList)";

  private static final String ARRAYS_AND_ATOMICS =
      ".*\\[]|java\\.util\\.concurrent\\.atomic\\.Atomic(Long|Integer|Boolean|Reference)";

  /** Classes whose fields obey rules that a single write would break. */
  private static final String NOT_THE_PROGRAMS =
      "(java|io\\.oneheap\\.(runtime|spring\\.stored))\\..*";

  // The links of a linked map's entry.
  private static final int BEFORE = 3;
  private static final int AFTER = 4;

  public Change(List<Cell> path, @Nullable NewValue value) {
    this(path, value, null);
  }

  /** Returns the cell, if it can be removed, or else set, with no code of the program's. */
  public static Cell requirePossible(Cell cell, boolean removes) {
    String type = cell.type();
    boolean isPossible =
        switch (cell.shape()) {
          case FIELDS -> !removes && !type.matches(NOT_THE_PROGRAMS);
          case SEQUENCE -> type.matches(LISTS) || (!removes && type.matches(ARRAYS_AND_ATOMICS));
          case PRIORITY_QUEUE -> false;
          default -> removes || !cell.isMember();
        };
    if (!isPossible) {
      throw new Refusal(
          "This command cannot %s a %s.", removes ? "remove from" : "set part of", type);
    }
    return cell;
  }

  public Cell cell() {
    return path.get(path.size() - 1);
  }

  /** Returns the locks that the program's atomic calls and volatile writes would take. */
  List<Long> innerLocks() {
    Stream<Long> own =
        path.stream()
            .filter(cell -> cell.equals(cell()) || cell.shape() == Shape.BUCKET)
            .map(cell -> cell.shape() == Shape.BUCKET ? cell.holder() : Ids.guard(cell.holder()));
    return Stream.concat(own, Stream.ofNullable(indexed).flatMap(IndexedKey::locks)).toList();
  }

  /** Drafts the change. Returns false, having drafted nothing, if a cell is not as it was read. */
  boolean draft(Node node, TypeTable types) {
    if (path.stream().anyMatch(cell -> entryNow(node, cell) < 0)
        || (indexed != null && !indexed.removal().draft(node, types))) {
      return false;
    }
    Cell cell = cell();
    Handle holder = node.handle(cell.holder());
    int entry = entryNow(node, cell);
    if (value != null) {
      int slot = entry + cell.shape().valueOffset();
      node.set(node.strand(), holder, slot, value.inSlotOf(cell, types));
    } else if (cell.shape() == Shape.HASHED || cell.shape() == Shape.LINKED) {
      fillWithLast(node, holder, cell.shape(), entry);
    } else {
      node.splice(node.strand(), holder, entry, cell.shape().entrySlots, 0);
    }
    return true;
  }

  /** Returns where a cell is now, or -1 if it has gone or has another value. */
  private static int entryNow(Node node, Cell cell) {
    Slots now = node.read(node.strand(), node.handle(cell.holder()));
    Shape shape = cell.shape();
    int entry = cell.entry();
    if (shape == Shape.BUCKET && hasStrangers(now)) {
      return -1;
    } else if (shape.hasKeys()) {
      entry = shape.headerSlots;
      while (entry < now.length()
          && !Objects.equals(now.get(entry + shape.keyOffset()), cell.key())) {
        entry += shape.entrySlots;
      }
    }
    boolean exists = shape == Shape.FIELDS || entry < now.length();
    return exists
            && Objects.equals(now.boxed(entry + shape.valueOffset()), now.asStored(cell.value()))
        ? entry
        : -1;
  }

  /** A bucket holds another owner's entries while a load is parked there, which a node settles. */
  private static boolean hasStrangers(Slots bucket) {
    for (int entry = 0; entry < bucket.length(); entry += Shape.BUCKET.entrySlots) {
      if (!Objects.equals(bucket.get(entry), bucket.get(0))) {
        return true;
      }
    }
    return false;
  }

  /** A hashed map's last entry moves into the gap. */
  private static void fillWithLast(Node node, Handle map, Shape shape, int entry) {
    Slots version = node.read(node.strand(), map);
    if (shape == Shape.LINKED) {
      link(node, map, (int) version.bits(entry + BEFORE), (int) version.bits(entry + AFTER));
      version = node.read(node.strand(), map);
    }
    int last = version.length() - shape.entrySlots;
    node.splice(node.strand(), map, last, shape.entrySlots, 0);
    for (int part = 0; entry != last && part < shape.entrySlots; part++) {
      Object moved = version.get(last + part);
      node.set(
          node.strand(),
          map,
          entry + part,
          moved instanceof Ref ? node.walks.resolve(moved) : moved);
    }
    if (shape == Shape.LINKED && entry != last) {
      link(node, map, (int) version.bits(last + BEFORE), entry);
      link(node, map, entry, (int) version.bits(last + AFTER));
    }
  }

  private static void link(Node node, Handle map, int before, int after) {
    node.set(node.strand(), map, before + AFTER, after);
    node.set(node.strand(), map, after + BEFORE, before);
  }
}
