package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The heap's list of types: one bucket, whose entry <i>n</i> gives the name and the fields of type
 * <i>n</i>, counting from 1. A field's place in its list is its slot. Types and fields are only
 * ever appended, so versions of a class can differ and still share objects.
 *
 * <p>Each call runs on a strand of its own, so that it never publishes the caller's writes.
 */
public final class TypeTable {
  private static final long OWNER = Ids.of(4, 0);
  private static final int ENTRY_SLOTS = 3;
  private static final int NAME = 1;
  private static final int FIELDS = 2;

  /** The version of an entry's list of fields, which it carries as its composite's type. */
  private static final int FORMAT = 1;

  /** A field's name, and the name of its declared type. */
  public record Field(String name, String type) {}

  /** A type's number, and the slot of each field that was asked for. */
  public record Registration(int type, List<Integer> slots) {}

  private final Node node;
  private final Handle bucket;

  TypeTable(Node node) {
    this.node = node;
    this.bucket = node.handle(Ids.TYPE_TABLE);
  }

  /** Adds whatever the table lacks of this type and these fields. */
  public Registration register(String name, List<Field> fields) {
    Registration known = locked(Mode.READ, strand -> find(strand, name, fields));
    return known != null ? known : requireNonNull(locked(Mode.WRITE, s -> add(s, name, fields)));
  }

  String nameOf(int type) {
    Object name =
        type <= 0
            ? null
            : locked(Mode.READ, strand -> node.read(strand, bucket).get(slot(type, NAME)));
    if (name == null) {
      throw new IllegalStateException("The heap has an object of the unknown type " + type);
    }
    return (String) name;
  }

  private @Nullable Registration find(Strand strand, String name, List<Field> fields) {
    Slots table = node.read(strand, bucket);
    int type = typeOf(table, name);
    List<Field> known = fieldsOf(table, type);
    return table.get(slot(type, NAME)) != null && missing(name, known, fields).isEmpty()
        ? new Registration(type, fields.stream().map(known::indexOf).toList())
        : null;
  }

  private @Nullable Registration add(Strand strand, String name, List<Field> fields) {
    Slots table = node.read(strand, bucket);
    int type = typeOf(table, name);
    List<Field> all = fieldsOf(table, type);
    all.addAll(missing(name, all, fields));
    List<String> parts = new ArrayList<>();
    all.forEach(field -> parts.addAll(List.of(field.name(), field.type())));
    node.set(strand, bucket, slot(type, FIELDS), new Composite(FORMAT, parts.toArray()));
    node.set(strand, bucket, slot(type, NAME), name);
    node.set(strand, bucket, slot(type, 0), node.handle(OWNER));
    return find(strand, name, fields);
  }

  /** Returns the type of this name, or else the first unused one. */
  private static int typeOf(Slots table, String name) {
    int type = 1;
    while (slot(type, NAME) < table.length() && !name.equals(table.get(slot(type, NAME)))) {
      type++;
    }
    return type;
  }

  private static List<Field> fieldsOf(Slots table, int type) {
    List<Field> fields = new ArrayList<>();
    if (table.get(slot(type, FIELDS)) instanceof Composite list) {
      if (list.type() != FORMAT) {
        throw new UnshareableException(
            "A newer OneHeap agent has described "
                + table.get(slot(type, NAME))
                + " to the heap. Upgrade this node's agent.");
      }
      List<@Nullable Object> parts = list.parts();
      for (int i = 0; i < parts.size(); i += 2) {
        fields.add(new Field(String.valueOf(parts.get(i)), String.valueOf(parts.get(i + 1))));
      }
    }
    return fields;
  }

  private static List<Field> missing(String className, List<Field> known, List<Field> wanted) {
    for (Field mine : wanted) {
      for (Field theirs : known) {
        if (mine.name().equals(theirs.name()) && !mine.equals(theirs)) {
          throw new UnshareableException(
              ("The field %s.%s has the type %s on this node, but %s in the heap. A shared field"
                      + " keeps its type for good: give the new field another name.")
                  .formatted(className, mine.name(), mine.type(), theirs.type()));
        }
      }
    }
    return wanted.stream().filter(field -> !known.contains(field)).toList();
  }

  private static int slot(int type, int part) {
    return (type - 1) * ENTRY_SLOTS + part;
  }

  private <T> @Nullable T locked(Mode mode, Function<Strand, @Nullable T> work) {
    Strand strand = node.newStrand();
    node.acquire(strand, bucket, mode);
    try {
      return work.apply(strand);
    } finally {
      node.release(strand, bucket);
    }
  }
}
