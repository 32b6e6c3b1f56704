package io.oneheap.runtime.fields;

import io.oneheap.BatchRefusedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.MemberLines;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Woven;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that some node has written under an unshared lock. Only those can be guarded by one.
 * Any other, such as a setting, could change under the lock's holder in one JVM too.
 *
 * <p>A field's mark is on the stripe of the written object, so it needs no other. Not for programs.
 */
public final class GuardedFields {
  /** These take their own shared locks, whatever unshared ones their callers hold. */
  private static final Pattern ONEHEAPS_OWN =
      Pattern.compile("io\\.oneheap\\.(runtime|spring|quartz)\\.");

  private static final Map<String, Boolean> MAY_BE = new ConcurrentHashMap<>();
  private static final Set<Mark> SAVED = ConcurrentHashMap.newKeySet();
  private static volatile @Nullable Store store;

  private record Mark(int stripe, String field) {}

  /** Where the marks are saved. */
  public interface Store {
    void add(Strand strand, int stripe, String field);

    boolean contains(Strand strand, int stripe, String field);
  }

  private GuardedFields() {}

  /** Precedes the node's first use of a shared object. */
  public static void keepIn(Store marks) {
    store = marks;
  }

  /** Tells whether a field is the program's, and not listed as unguarded. */
  static boolean mayBe(Layout layout, int number) {
    return MAY_BE.computeIfAbsent(
        layout.label(number),
        label ->
            !ONEHEAPS_OWN.matcher(label).lookingAt()
                && !isListed(layout.javaClass(), layout.fieldName(number)));
  }

  private static boolean isListed(Class<?> type, String field) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .anyMatch(declarer -> MemberLines.say(Woven.FIELDS_FILE, declarer, field, "unguarded"));
  }

  /** Precedes a write to a field under an unshared lock. */
  static void mark(Handle object, String field) {
    Node node = Shared.node();
    Mark mark = new Mark(node.stripeOf(object.id()), field);
    if (!SAVED.contains(mark)) {
      node.asides.freshReads.onBehalf(
          object,
          other -> {
            try {
              Objects.requireNonNull(store).add(other, mark.stripe, field);
              return SAVED.add(mark);
            } catch (BatchRefusedException e) {
              return false; // The store is full, and the write may be one that frees it.
            }
          });
    }
  }

  static boolean isMarked(Handle object, String field) {
    Node node = Shared.node();
    Mark mark = new Mark(node.stripeOf(object.id()), field);
    return SAVED.contains(mark)
        || node.asides.freshReads.onBehalf(
            object,
            other -> Objects.requireNonNull(store).contains(other, mark.stripe, mark.field));
  }
}
