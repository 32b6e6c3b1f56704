package io.oneheap.runtime.collections.buckets;

import io.oneheap.BatchRefusedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.protocol.net.Topology;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.TypeTable;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The <i>way</i> in which this node places the keys of one class. The type table lists each way
 * that some version of the program has had. A class with two is <i>disputed</i>: a map may have
 * keys that this node would not find, or get one at any time, as in a rolling deploy.
 */
final class KeyPlacement {
  private static final String BY_HASH_CODE = "hashCode ";

  private static final ClassValue<KeyPlacement> OF_CLASS =
      new ClassValue<>() {
        @Override
        protected KeyPlacement computeValue(Class<?> type) {
          return new KeyPlacement(type);
        }
      };

  private final Class<?> type;
  private final String className;
  private final String way;

  /** Null until this way is listed. */
  private volatile TypeTable.@Nullable Watch ways;

  private volatile boolean wasDisputed;

  /** The names of the marks, by stripe. */
  private final Map<Integer, String> marks = new ConcurrentHashMap<>();

  private KeyPlacement(Class<?> type) {
    this.type = type;
    className = Kinds.heapNameOf(type);
    way = wayOf(type);
  }

  /** Returns those of the classes in a key that a release may edit. */
  static List<KeyPlacement> allIn(Object key) {
    List<Class<?>> classes = KeyHash.editableClassesIn(key);
    return classes.isEmpty() ? List.of() : classes.stream().map(OF_CLASS::get).toList();
  }

  /** Lists this way, and tells whether there is another. In an outage it goes by what it knew. */
  boolean isDisputed(boolean isOutage) {
    TypeTable.Watch listed = ways;
    if (listed == null) {
      TypeTable types = JoinedHeap.get().types();
      try {
        if (Kinds.of(type) instanceof KindWithFields kind) {
          kind.register(); // It throws if this node could not read the stored keys of this class.
        }
        types.register("keys of " + className, List.of(new Field(way, "placement")));
      } catch (BatchRefusedException full) {
        return true; // A full store takes no new way, but must still be read and emptied.
      }
      listed = types.watch("keys of " + className);
    } else if (isOutage || wasDisputed) {
      return wasDisputed;
    }
    if (listed.fields().size() > 1) {
      wasDisputed = true;
    }
    ways = listed;
    return wasDisputed;
  }

  /**
   * Tells each stripe, present or to come, of a dispute, since a node may be unable to hear of it
   * from the table.
   */
  void markIfDisputed(Node node) {
    try {
      for (int stripe = 0; wasDisputed && stripe < Topology.MAX_STRIPES; stripe++) {
        String mark = markOn(node, stripe);
        node.apart(strand -> tableOfMarks(node).computeIfAbsent(strand, mark, any -> true));
      }
    } catch (BatchRefusedException full) {
      // A full store takes no new key either.
    }
  }

  /** Learns of any dispute that has been marked on a stripe. */
  void askStripe(Node node, Strand strand, int stripe) {
    if (!wasDisputed && tableOfMarks(node).get(strand, markOn(node, stripe)) != null) {
      wasDisputed = true;
    }
  }

  private String markOn(Node node, int stripe) {
    return marks.computeIfAbsent(stripe, same -> tableOfMarks(node).keyOn(stripe, className));
  }

  private static BucketTable tableOfMarks(Node node) {
    return new BucketTable(node, node.handle(Ids.DISPUTED_KEYS));
  }

  String className() {
    return className;
  }

  /** Returns the text by which a map's {@link CheckedWays} list this. */
  String label() {
    return className + " by " + way;
  }

  boolean isOfSameClass(String label) {
    return label.startsWith(className + " by ");
  }

  /** Two versions of a {@code hashCode} may well agree. Any other two ways never do. */
  boolean mayAgreeWith(String label) {
    return way.startsWith(BY_HASH_CODE) && label.startsWith(className + " by " + BY_HASH_CODE);
  }

  private static String wayOf(Class<?> type) {
    Equality equality = Equality.of(type);
    if (equality.accessors() == null) {
      return equality.isIdentity() ? "identity" : BY_HASH_CODE + HashSources.digestOf(type);
    }
    List<String> names =
        Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList();
    Map<String, String> heapNames = Installation.get().renames().ofMembers(type, names);
    return "components " + names.stream().map(heapNames::get).toList();
  }
}
