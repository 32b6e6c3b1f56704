package io.oneheap.runtime.types;

import static io.oneheap.protocol.TypeTableFormat.fieldsSlot;
import static io.oneheap.protocol.TypeTableFormat.nameSlot;
import static io.oneheap.protocol.TypeTableFormat.ownerSlot;
import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.protocol.TypeTableGaps;
import io.oneheap.runtime.jvm.OtherVersion;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads and extends the heap's {@linkplain TypeTableFormat list of types}. Types and fields are
 * only ever appended, so versions of a class can differ and still share objects.
 *
 * <p>Each call runs on a strand of its own, so that it never publishes the caller's writes.
 */
public final class TypeTable {
  /** A type's number, and the slot of each field that was asked for. */
  public record Registration(int type, List<Integer> slots) {}

  private final Node node;
  private final Handle bucket;

  TypeTable(Node node) {
    this.node = node;
    this.bucket = node.handle(Ids.TYPE_TABLE);
  }

  /**
   * Adds whatever the table lacks of this type and these fields. Nodes that first use a class at
   * once all find it missing. So each leaves the lock's queue when it sees that another has added
   * it, which needs no lock, since nothing that it adds is ever removed.
   */
  public Registration register(String name, List<Field> fields) {
    Function<Strand, @Nullable Registration> finding = strand -> find(strand, name, fields);
    Registration known = locked(Mode.READ, finding);
    if (known != null) {
      return known;
    }
    Strand strand = node.newStrand();
    if (!node.acquireUnless(strand, bucket, () -> finding.apply(node.newStrand()) != null)) {
      return requireNonNull(finding.apply(node.newStrand()));
    }
    try {
      return requireNonNull(add(strand, name, fields));
    } finally {
      node.release(strand, bucket);
    }
  }

  /** Sets the list of an entry that no object has as its type, so that its order means nothing. */
  public void replace(String name, List<Field> fields) {
    Strand strand = node.newStrand();
    BooleanSupplier isSet =
        () -> {
          Slots table = node.read(node.newStrand(), bucket);
          return fieldsOf(table, typeOf(table, name)).equals(fields);
        };
    if (node.acquireUnless(strand, bucket, isSet)) {
      try {
        set(strand, typeOf(node.read(strand, bucket), name), name, fields);
      } finally {
        node.release(strand, bucket);
      }
    }
  }

  /** The fields of one type, for a caller that asks often. */
  public final class Watch {
    private record Seen(Slots table, List<Field> fields) {}

    private final String name;
    private volatile @Nullable Seen seen;

    private Watch(String name) {
      this.name = name;
    }

    /** Returns all that this node has heard of. It waits only if the table has changed. */
    public List<Field> fields() {
      Seen last = seen;
      if (last == null || last.table() != bucket.clean()) {
        Slots table = latest();
        last = new Seen(table, fieldsOf(table, typeOf(table, name)));
        seen = last;
      }
      return last.fields();
    }
  }

  public boolean has(String name) {
    Slots table = latest();
    return table.get(nameSlot(typeOf(table, name))) != null;
  }

  public Watch watch(String name) {
    return new Watch(name);
  }

  private Slots latest() {
    return requireNonNull(locked(Mode.READ, strand -> node.read(strand, bucket)));
  }

  String nameOf(int type) {
    Object name =
        type <= 0
            ? null
            : locked(Mode.READ, strand -> node.read(strand, bucket).get(nameSlot(type)));
    if (name == null) {
      throw new IllegalStateException(
          "The heap has an object of the unknown type "
              + type
              + ". If the heap was recovered from survivors, its class was among what was lost: replace the object, or restore a backup.");
    }
    return (String) name;
  }

  private @Nullable Registration find(Strand strand, String name, List<Field> fields) {
    Slots table = node.read(strand, bucket);
    int type = typeOf(table, name);
    List<Field> known = fieldsOf(table, type);
    return table.get(nameSlot(type)) != null && missing(name, known, fields).isEmpty()
        ? new Registration(type, fields.stream().map(field -> field.slotIn(known)).toList())
        : null;
  }

  private @Nullable Registration add(Strand strand, String name, List<Field> fields) {
    Registration meanwhile = find(strand, name, fields);
    if (meanwhile != null) {
      return meanwhile;
    }
    Slots table = node.read(strand, bucket);
    int type = typeOf(table, name);
    List<Field> all = fieldsOf(table, type);
    all.addAll(TypeTableGaps.fillers(table.get(fieldsSlot(type))));
    all.addAll(missing(name, all, fields));
    set(strand, type, name, all);
    return find(strand, name, fields);
  }

  private void set(Strand strand, int type, String name, List<Field> fields) {
    node.set(strand, bucket, fieldsSlot(type), TypeTableFormat.encode(fields));
    node.set(strand, bucket, nameSlot(type), name);
    node.set(strand, bucket, ownerSlot(type), node.handle(Ids.TYPES));
  }

  /** Returns the type of this name, or else the first unused one. */
  private static int typeOf(Slots table, String name) {
    int type = 1;
    while (nameSlot(type) < table.length() && !name.equals(table.get(nameSlot(type)))) {
      type++;
    }
    return type;
  }

  private static List<Field> fieldsOf(Slots table, int type) {
    Object fields = table.get(fieldsSlot(type));
    if (TypeTableFormat.isNewer(fields)) {
      throw OtherVersion.refusal(
          "A newer OneHeap agent has described "
              + table.get(nameSlot(type))
              + " to the heap. Upgrade this node's agent.");
    }
    return TypeTableFormat.decode(fields);
  }

  private static List<Field> missing(String className, List<Field> known, List<Field> wanted) {
    for (Field mine : wanted) {
      for (Field theirs : known) {
        if (mine.name().equals(theirs.name()) && !mine.type().equals(theirs.type())) {
          throw OtherVersion.refusal(
              ("The field %s.%s has the type %s on this node, but %s in the heap. A shared field"
                      + " keeps its type for good: give the new field another name.")
                  .formatted(className, mine.name(), mine.type(), theirs.type()));
        }
      }
    }
    return wanted.stream().filter(field -> field.slotIn(known) < 0).toList();
  }

  private <T> @Nullable T locked(Mode mode, Function<Strand, @Nullable T> work) {
    Strand strand = node.newOwnStrand();
    node.acquire(strand, bucket, mode);
    try {
      return work.apply(strand);
    } finally {
      node.release(strand, bucket);
    }
  }
}
