package io.oneheap.runtime.sharing;

import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Knows which static initializers of the named packages are running, and which have taken a shared
 * lock or written shared state. A read of a stored constant would do that again on another node,
 * under whatever locks the reader holds. Not for programs.
 */
public final class InitializerEffects {
  /** By the class's name. */
  private static final Map<String, Run> RUNNING = new ConcurrentHashMap<>();

  private static final Set<String> WITH_EFFECTS = ConcurrentHashMap.newKeySet();

  /** A class's name, and those of the classes whose initializers its own may start. */
  private static final ClassValue<Set<String>> STARTED_BY =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          Set<String> found = new HashSet<>(Set.of(type.getName()));
          for (Deque<String> next = new ArrayDeque<>(found); !next.isEmpty(); ) {
            Stream.ofNullable(OwnCode.read(type, next.remove()))
                .flatMap(InitializerEffects::usedByInitializerOf)
                .filter(found::add)
                .forEach(next::add);
          }
          return found;
        }
      };

  /** It has no strand if it began before the node joined the heap. */
  private record Run(Thread thread, @Nullable Strand strand, long effectsBefore) {
    boolean hasHadEffects() {
      return thread == Thread.currentThread()
          && effectsOf(strand != null ? strand : currentStrand()) != effectsBefore;
    }
  }

  private InitializerEffects() {}

  public static void begin(String className) {
    Strand strand = currentStrand();
    RUNNING.put(className, new Run(Thread.currentThread(), strand, effectsOf(strand)));
  }

  public static void end(String className) {
    Run run = RUNNING.get(className);
    if (run != null && run.thread == Thread.currentThread()) {
      noteEffects(className, run);
      RUNNING.remove(className);
    }
  }

  static @Nullable Thread threadIn(Class<?> type) {
    Run run = RUNNING.get(type.getName());
    return run == null ? null : run.thread;
  }

  /** Returns the name of a class with such effects that this one's initializer may run, or null. */
  static @Nullable String findFor(Class<?> type) {
    if (!RUNNING.isEmpty()) {
      RUNNING.forEach(InitializerEffects::noteEffects);
    }
    for (String name : WITH_EFFECTS) {
      if (STARTED_BY.get(type).contains(name)) {
        return name;
      }
    }
    return null;
  }

  private static void noteEffects(String className, Run run) {
    if (run.hasHadEffects()) {
      WITH_EFFECTS.add(className);
    }
  }

  private static @Nullable Strand currentStrand() {
    return JoinedHeap.exists() ? Shared.node().strand() : null;
  }

  private static long effectsOf(@Nullable Strand strand) {
    return strand == null ? 0 : strand.work().effects();
  }

  /** Those may have run earlier on this node, and so not have counted as part of this one. */
  private static Stream<String> usedByInitializerOf(ClassNode node) {
    Stream<String> owners =
        new OwnCode(List.of(node))
            .stepsFrom(method -> method.name.equals("<clinit>"))
            .flatMap(InitializerEffects::ownerIn);
    return Stream.concat(Stream.of(node.superName), owners)
        .filter(Installation.get().packages()::contain)
        .map(name -> name.replace('/', '.'));
  }

  private static Stream<String> ownerIn(AbstractInsnNode step) {
    if (step instanceof FieldInsnNode field) {
      return Stream.of(field.owner);
    }
    return step instanceof MethodInsnNode call ? Stream.of(call.owner) : Stream.empty();
  }

  static boolean isThreadInAny() {
    return RUNNING.values().stream().anyMatch(run -> run.thread == Thread.currentThread());
  }
}
