package io.oneheap.runtime.fields;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import io.oneheap.BatchRefusedException;
import io.oneheap.UnshareableException;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.CodeText;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import io.oneheap.runtime.types.TypeTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * The compiler numbers anonymous and local classes, so an edit elsewhere can give one the name of
 * another. The type table therefore keeps each one's <i>origin</i>: its method, its supertype, and
 * its place among those that have the same two. Only their code tells those apart, so it keeps a
 * digest of each version of that too.
 */
final class LocalClasses {
  /** The enclosing class, the number, and a local class's own name. */
  private static final Pattern NUMBERED = Pattern.compile("(.*\\$)(\\d+)([^$]*)");

  private LocalClasses() {}

  /** Throws if the class's name belonged to another class when the heap first had it. */
  static void requireSameOrigin(Class<?> type, String heapName, Renames renames) {
    List<ClassNode> alike = alike(type, renames);
    int index = alike.stream().map(each -> each.name).toList().indexOf(Type.getInternalName(type));
    if (index < 0) {
      return;
    }
    String origin =
        "%s-%dof%d".formatted(placeOf(alike.get(index), renames), index + 1, alike.size());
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
    if (alike.size() > 1) {
      requireNoSwap(
          type, alike.stream().map(each -> Body.of(each, renames)).toList(), index, renames);
    }
  }

  /** A class's code on this node, and all that the heap has known under the class's name. */
  private record Body(String className, String entry, Field digest, List<Field> known) {
    static Body of(ClassNode node, Renames renames) {
      String className = node.name.replace('/', '.');
      String entry = "bodies of " + renames.ofType(className);
      String code = node.methods.stream().map(CodeText::of).sorted().toList().toString();
      Field digest = new Field(Long.toHexString(StableHash.ofText(code)), "body");
      return new Body(className, entry, digest, JoinedHeap.get().types().watch(entry).fields());
    }

    boolean isNew() {
      return !known.contains(digest);
    }

    /** An edit in place gives a class new code, but hardly the very code that another has lost. */
    boolean hasSwappedWith(Body other) {
      return isNew()
          && other.isNew()
          && (known.contains(other.digest) || other.known.contains(digest));
    }
  }

  private static void requireNoSwap(Class<?> type, List<Body> bodies, int index, Renames renames) {
    Body own = bodies.get(index);
    String line = "body-" + own.digest.name();
    for (Body other : bodies) {
      if (own.hasSwappedWith(other) && renames.ofMember(type, line) == null) {
        throw new UnshareableException(
            ("%1$s and %2$s seem to have changed places, so each would read the other's objects."
                    + " Put them back in order, or list each under the other's name in %3$s. If"
                    + " only their code has changed, list %1$s#%4$s = same. A named class avoids"
                    + " this.")
                .formatted(own.className, other.className, Renames.FILE, line));
      }
    }
    try {
      for (Body each : bodies) {
        if (each.isNew() && bodies.stream().noneMatch(each::hasSwappedWith)) {
          JoinedHeap.get().types().register(each.entry, List.of(each.digest));
        }
      }
    } catch (BatchRefusedException full) {
      // A full store must still be read.
    }
  }

  /** Returns a class and those with its method and supertype, or none if it has its own name. */
  private static List<ClassNode> alike(Class<?> type, Renames renames) {
    Matcher name = NUMBERED.matcher(type.getName());
    ClassNode own = name.matches() ? OwnCode.read(type, type.getName()) : null;
    if (own == null || own.outerClass == null) {
      return List.of();
    }
    String place = placeOf(own, renames);
    List<ClassNode> alike = new ArrayList<>();
    for (int number = 1; ; number++) {
      ClassNode sibling = OwnCode.read(type, name.group(1) + number + name.group(3));
      if (sibling == null) {
        return alike;
      } else if ((sibling.access & ACC_SYNTHETIC) == 0 && placeOf(sibling, renames).equals(place)) {
        alike.add(sibling);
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
