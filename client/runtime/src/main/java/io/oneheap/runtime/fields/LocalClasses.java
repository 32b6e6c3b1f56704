package io.oneheap.runtime.fields;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import io.oneheap.BatchRefusedException;
import io.oneheap.UnshareableException;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.TypeTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;

/**
 * The compiler numbers anonymous and local classes, so an edit elsewhere can give one the name of
 * another. The type table therefore keeps each one's <i>origin</i>: its method, its supertype, and
 * its place among those that have the same two.
 */
final class LocalClasses {
  /** The enclosing class, the number, and a local class's own name. */
  private static final Pattern NUMBERED = Pattern.compile("(.*\\$)(\\d+)([^$]*)");

  private LocalClasses() {}

  /** Throws if the class's name belonged to another class when the heap first had it. */
  static void requireSameOrigin(Class<?> type, String heapName, Renames renames) {
    String origin = originOf(type, renames);
    if (origin == null) {
      return;
    }
    String first = Objects.requireNonNullElse(renames.ofMember(type, origin), origin);
    TypeTable types = JoinedHeap.get().types();
    String entry = "origin of " + heapName;
    try {
      types.register(entry, List.of(new Field("origin", first)));
    } catch (BatchRefusedException full) {
      // The heap has no origin to compare with, and a full store must still be read.
    } catch (UnshareableException e) {
      String stored = types.watch(entry).fields().get(0).type();
      throw new UnshareableException(
          ("The compiler's name %1$s now means %2$s, but the heap's %3$s is %4$s. In %5$s, list the"
                  + " class that is now %4$s as = %3$s, and %1$s under a new name. If it is the"
                  + " same class, list %1$s#%2$s = %4$s. A named class avoids this.")
              .formatted(type.getName(), origin, heapName, stored, Renames.FILE));
    }
  }

  /** Returns null for a class that has a name of its own. */
  private static @Nullable String originOf(Class<?> type, Renames renames) {
    Matcher name = NUMBERED.matcher(type.getName());
    ClassNode own = name.matches() ? OwnCode.read(type, type.getName()) : null;
    if (own == null || own.outerClass == null) {
      return null;
    }
    String place = placeOf(own, renames);
    List<String> alike = new ArrayList<>();
    for (int number = 1; ; number++) {
      ClassNode sibling = OwnCode.read(type, name.group(1) + number + name.group(3));
      if (sibling == null) {
        return "%s-%dof%d".formatted(place, alike.indexOf(own.name) + 1, alike.size());
      } else if ((sibling.access & ACC_SYNTHETIC) == 0 && placeOf(sibling, renames).equals(place)) {
        alike.add(sibling.name);
      }
    }
  }

  private static String placeOf(ClassNode node, Renames renames) {
    String supertype = node.interfaces.isEmpty() ? node.superName : node.interfaces.get(0);
    String heapName = renames.ofType(supertype.replace('/', '.'));
    String method = node.outerMethod == null ? "<init>" : node.outerMethod;
    // Some compilers name a lambda's method, which has a number of its own.
    return method.replaceAll("^lambda\\$|\\$.*", "") + "-" + heapName.replaceAll(".*[.$]", "");
  }
}
