package io.oneheap.runtime.collections;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.early.Early;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.spi.Kind;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BitSet}. It is no collection, so libraries know it only by its exact class, and a shell
 * would not do. Like an {@link EnumSetKind enum set} it is found by identity, and forwards to
 * {@link SlotBits}.
 */
final class BitSetKind implements Kind {
  static final BitSetKind INSTANCE = new BitSetKind();

  /** What is found out on first use. */
  private static final class Jdk {
    static final VarHandle WORDS = PrivateFields.find(BitSet.class, "words");
    static final VarHandle WORDS_IN_USE = PrivateFields.find(BitSet.class, "wordsInUse");

    /** Any of these would read the empty superclass. The agent sees to {@code clone}. */
    static final List<String> UNKNOWN_METHODS =
        Arrays.stream(SlotBits.class.getMethods())
            .filter(method -> method.getDeclaringClass() == BitSet.class)
            .filter(method -> !Modifier.isStatic(method.getModifiers()))
            .map(Method::getName)
            .filter(name -> !name.equals("clone"))
            .toList();
  }

  private BitSetKind() {}

  static SlotBits back(Handle handle) {
    return new SlotBits(new Contents(handle, INSTANCE.name()));
  }

  private static void watch() {
    if (!Jdk.UNKNOWN_METHODS.isEmpty()) {
      throw new UnshareableException(
          "OneHeap does not know BitSet's %s of Java %s. Use a long[]."
              .formatted(Jdk.UNKNOWN_METHODS, Runtime.version()));
    }
    JdkCollectionHooks.watch(BitSet.class);
  }

  @Override
  public String name() {
    return BitSet.class.getName();
  }

  @Override
  public @Nullable Object[] contents(Object instance) {
    watch();
    Early.announce();
    long[] words = (long[]) Jdk.WORDS.get(instance);
    return Arrays.stream(words).limit((int) Jdk.WORDS_IN_USE.get(instance)).boxed().toArray();
  }

  @Override
  public void shared(Object instance, Handle handle, @Nullable Object[] values) {
    Early.requireUnchanged(name(), contents(instance), values);
  }

  @Override
  public Object newShell(Slots version) {
    watch();
    return new BitSet(0);
  }
}
