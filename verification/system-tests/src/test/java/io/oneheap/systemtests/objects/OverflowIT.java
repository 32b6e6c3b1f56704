package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.systemtests.objects.Things.Kind;
import io.oneheap.systemtests.objects.Things.Step;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.ServiceConfigurationError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each kind of call at every distance from the end of the stack, until it fits. */
class OverflowIT extends TwoNodes {
  private static final int SUCCESSES = 3;

  /** Fills the stack, and then tries the step in each frame on the way back. */
  private static final class Descent {
    private final Step step;
    private final Things things;
    int overflows;
    int returned;

    Descent(Step step, Things things) {
      this.step = step;
      this.things = things;
    }

    void descend() throws Exception {
      try {
        descend();
      } catch (StackOverflowError e) {
        overflows++;
      } catch (InternalError | ServiceConfigurationError wrapper) { // The JDK wraps some.
        if (!(wrapper.getCause() instanceof StackOverflowError)) {
          throw wrapper;
        }
      }
      if (returned < SUCCESSES) {
        step.take(things);
        returned++;
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStepThatOverflowsLeavesTheThreadSound(Kind kind) {
    Root<Things> root = share(Things::new);
    root.on(
        bob,
        things -> {
          Descent descent = new Descent(kind.step, things);
          descent.descend();
          assertThat(descent.overflows).isGreaterThan(10);
          kind.step.take(things);
        });
    root.on(alice, things -> assertThat(kind.saved.applyAsInt(things)).isEqualTo(SUCCESSES + 1));
  }

  /** A loader that has no memory for the first class file that the weaver asks it for. */
  private static final class Starved extends ClassLoader {
    private boolean failed;

    @Override
    public InputStream getResourceAsStream(String name) {
      if (!failed) {
        failed = true;
        throw new OutOfMemoryError("in the weaver");
      }
      return super.getResourceAsStream(name);
    }

    Class<?> defineAdder() throws IOException {
      String name = Adder.class.getName();
      try (InputStream in = getSystemResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] classFile = in.readAllBytes();
        return defineClass(name, classFile, 0, classFile.length);
      }
    }
  }

  public static final class Adder {
    public static void add(Box box) {
      synchronized (box) {
        box.count++;
      }
    }
  }

  @Test
  void aClassWhoseWeavingMeetsAnErrorLoadsWovenAtTheNextTry() {
    Root<Box> root = share(Box::new);
    root.on(
        bob,
        box -> {
          Starved loader = new Starved();
          assertThatThrownBy(loader::defineAdder).hasMessage("in the weaver");
          loader.defineAdder().getMethod("add", Box.class).invoke(null, box);
        });
    root.locked(alice, box -> assertThat(box.count).isEqualTo(1));
  }

  @SuppressWarnings("unchecked")
  private static <E extends Throwable> Object sneak(Throwable thrown) throws E {
    throw (E) thrown;
  }

  @Test
  void aCheckedExceptionEndsASnapshotOrAnAtomicBlock() {
    Root<Box> root = share(Box::new);
    root.on(
        bob,
        box -> {
          IOException checked = new IOException();
          Heap heap = Heap.connect();
          assertThatThrownBy(() -> heap.snapshot(() -> sneak(checked))).isSameAs(checked);
          assertThatThrownBy(() -> heap.atomically(List.of(box), () -> sneak(checked)))
              .isSameAs(checked);
          box.set("saved");
        });
    root.locked(alice, box -> assertThat(box.value).isEqualTo("saved"));
  }
}
