package io.oneheap.systemtests.objects;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.unwoven.Library;
import java.awt.image.DataBufferInt;
import java.beans.Expression;
import java.beans.Statement;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayReader;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import sun.misc.Unsafe;

/**
 * The JDK's code, native code and code behind a class loader never use an array's dead elements.
 */
class UnwovenCodeIT extends TwoNodes {
  @Test
  void readersFromBeforeTheSharingFollowTheArray() {
    share(Box::new)
        .locked(
            alice,
            box -> {
              byte[] bytes = {1};
              char[] chars = {'a'};
              int[] ints = {1};
              String[] names = {"a"};
              ByteArrayInputStream in = new ByteArrayInputStream(bytes);
              CharArrayReader reader = new CharArrayReader(chars);
              IntStream stream = Arrays.stream(ints);
              List<String> list = Library.asList(names);
              box.value = new Object[] {bytes, chars, ints, names};
              bytes[0] = 2;
              chars[0] = 'b';
              ints[0] = 2;
              names[0] = "b";
              assertThat(List.of(in.read(), (char) reader.read(), stream.sum(), list.get(0)))
                  .containsExactly(2, 'b', 2, "b");
              bytes[0] = 3;
              assertThat(new ByteArrayInputStream(bytes).read()).isEqualTo(3);
            });
  }

  @Test
  void writersFromBeforeTheSharingFollowOrThrow() {
    share(Box::new)
        .locked(
            alice,
            box -> {
              String[] names = {"b", "a"};
              List<String> list = Library.asList(names);
              ByteBuffer buffer = ByteBuffer.allocate(8).putInt(7);
              IntBuffer view = buffer.asIntBuffer();
              box.value = new Object[] {names, buffer.array()};
              List<Runnable> uses = List.of(() -> view.put(0, 1), () -> new CRC32().update(buffer));
              for (Runnable use : uses) {
                assertThatThrownBy(use::run)
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll("wrapped it before", "clone()");
              }
              list.set(0, "c");
              list.sort(null);
              assertThat(Library.describe(box::get))
                  .isEqualTo("[[a, c], [0, 0, 0, 7, 0, 0, 0, 0]]");
            });
  }

  @Test
  void anArrayThatAnUnguardedCalleeMayHaveKeptIsNotShared() {
    share(Box::new)
        .on(
            alice,
            box -> {
              byte[] bytes = {1};
              int[] ints = {1};
              Object[] parameters = {"a"};
              assertThatThrownBy(() -> Library.compress(bytes))
                  .isInstanceOf(UnsatisfiedLinkError.class);
              assertThatThrownBy(() -> Library.inspectNatively(ints))
                  .isInstanceOf(UnsatisfiedLinkError.class);
              new LogRecord(Level.INFO, "").setParameters(parameters);
              assertThatThrownBy(() -> box.set(new Box(bytes)))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll(
                      "byte[]", "Box.value.value", "Library.compress", "clone");
              assertThatThrownBy(() -> box.set(ints)).hasMessageContaining("Inspector.inspect");
              assertThatThrownBy(() -> box.set(parameters))
                  .hasMessageContaining("LogRecord.setParameters");
              assertThatThrownBy(() -> box.set(new DataBufferInt(1).getData()))
                  .hasMessageContaining("DataBufferInt.getData");
              box.set(bytes.clone());
            });
  }

  @Test
  void nativeCodeGetsNothingShared() {
    share(() -> new Box(new int[1]))
        .on(
            bob,
            box -> {
              assertThatThrownBy(() -> Library.inspectNatively(box.value))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("int[]", "Inspector.inspect", "clone()");
              assertThatThrownBy(() -> Library.inspectNatively(box))
                  .hasMessageContainingAll("Box", "native method", "copy");
            });
  }

  @Test
  void serializationSeesAnArrayInsideAnUnsharedCollection() {
    share(() -> new int[] {1})
        .locked(
            alice,
            numbers -> {
              List<int[]> holder = List.of(numbers);
              numbers[0] = 2;
              ByteArrayOutputStream bytes = new ByteArrayOutputStream();
              new ObjectOutputStream(bytes).writeObject(holder);
              Object copy =
                  new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
              assertThat((int[]) ((List<?>) copy).get(0)).containsExactly(2);
            });
  }

  private static Method arraycopy() throws NoSuchMethodException {
    return System.class.getMethod(
        "arraycopy", Object.class, int.class, Object.class, int.class, int.class);
  }

  @Test
  void reflectionGivesTheJdkNoSharedArray() {
    share(() -> new byte[1])
        .locked(
            bob,
            bytes -> {
              assertThatThrownBy(() -> arraycopy().invoke(null, new byte[1], 0, bytes, 0, 1))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("System.arraycopy", "clone()");
              assertThatThrownBy(
                      () -> String.class.getConstructor(byte[].class).newInstance((Object) bytes))
                  .isInstanceOf(UnshareableException.class);
              List<Object> list = new ArrayList<>();
              List.class.getMethod("add", Object.class).invoke(list, (Object) bytes);
              assertThat(list.get(0) == bytes).isTrue();
            });
  }

  @Test
  void aMethodHandleGivesTheJdkNoSharedArray() {
    share(() -> new byte[] {1})
        .locked(
            bob,
            numbers -> {
              Lookup lookup = MethodHandles.lookup();
              MethodHandle copy = lookup.unreflect(arraycopy());
              MethodHandle fill =
                  lookup.findStatic(
                      Arrays.class, "fill", methodType(void.class, byte[].class, byte.class));
              MethodHandle randomise =
                  lookup.bind(new Random(), "nextBytes", methodType(void.class, byte[].class));
              List<ThrowingCallable> uses =
                  List.of(
                      () -> copy.invokeWithArguments(new byte[1], 0, numbers, 0, 1),
                      () -> fill.invokeWithArguments(List.of(numbers, (byte) 2)),
                      () -> fill.bindTo(numbers).invoke((byte) 2),
                      () -> randomise.invoke((Object) numbers),
                      () ->
                          MethodHandles.arrayElementGetter(byte[].class)
                              .invoke((Object) numbers, 0),
                      () ->
                          MethodHandles.arrayElementVarHandle(byte[].class)
                              .set((Object) numbers, 0, (byte) 2));
              for (ThrowingCallable use : uses) {
                assertThatThrownBy(use)
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll("byte[]", "clone()");
              }
              assertThat(numbers[0]).isEqualTo((byte) 1);
              assertThat(lookup.revealDirect(fill).getName()).isEqualTo("fill");
            });
  }

  interface Sorter extends Consumer<int[]>, Serializable {}

  @Test
  void aSerializableMethodReferenceWorksOnASharedArray() {
    Root<int[]> root = share(() -> new int[] {2, 1});
    Sorter sorter = Arrays::sort; // It travels from this JVM, which has no agent.
    root.locked(bob, numbers -> sorter.accept(numbers));
    root.locked(alice, numbers -> assertThat(numbers.clone()).containsExactly(1, 2));
  }

  @Test
  void aVarHandleThrowsOnABufferWhoseArrayIsShared() {
    share(Box::new)
        .locked(
            alice,
            box -> {
              VarHandle ints =
                  MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
              ByteBuffer buffer = ByteBuffer.allocate(4);
              ints.set(buffer, 0, 7);
              box.value = buffer.array();
              assertThatThrownBy(() -> ints.set(buffer, 0, 8))
                  .hasMessageContaining("wrapped it before");
              assertThatThrownBy(() -> ints.get(buffer, 0))
                  .hasMessageContaining("wrapped it before");
              assertThat(((byte[]) box.value)[3]).isEqualTo((byte) 7);
            });
  }

  @Test
  void aLibrarysNativeMethodGetsNoSharedArrayAsAnObject() {
    share(() -> new int[1])
        .on(
            bob,
            numbers ->
                assertThatThrownBy(() -> Library.encode(numbers))
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll("Codec.encode", "clone()"));
  }

  /** The code of a hidden class, which has a field of its own too. */
  static final class Doubler implements Consumer<Box> {
    private int factor = 2;

    @Override
    public void accept(Box box) {
      synchronized (box) {
        int[] numbers = (int[]) box.value;
        numbers[0] *= factor++;
        box.value = numbers[0];
      }
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void aHiddenClassIsWoven() {
    Root<Box> root = share(() -> new Box(new int[] {21}));
    root.on(
        bob,
        box -> {
          try (InputStream in = Doubler.class.getResourceAsStream("UnwovenCodeIT$Doubler.class")) {
            Class<?> hidden =
                MethodHandles.lookup().defineHiddenClass(in.readAllBytes(), true).lookupClass();
            ((Consumer<Box>) hidden.getDeclaredConstructor().newInstance()).accept(box);
          }
        });
    root.locked(alice, box -> assertThat(box.value).isEqualTo(42));
  }

  /** Has the runtime, which is not woven, call the JDK. */
  private static void copyUnseen(Object from, Object to) throws Exception {
    Class.forName("io.oneheap.runtime.collections.contents.ReflectiveCalls")
        .getMethod("invoke", Object.class, Method.class, Object[].class)
        .invoke(null, null, arraycopy(), new Object[] {from, 0, to, 0, 1});
  }

  @Test
  void reflectionThatIsReachedByReflectionIsCheckedToo() {
    share(() -> new Box(new byte[1]))
        .locked(
            bob,
            box -> {
              Method invoke = Method.class.getMethod("invoke", Object.class, Object[].class);
              Method create = Constructor.class.getMethod("newInstance", Object[].class);
              Method set = Field.class.getMethod("set", Object.class, Object.class);
              Method unreflect = Lookup.class.getMethod("unreflect", Method.class);
              Method setter = Lookup.class.getMethod("unreflectSetter", Field.class);
              Lookup lookup = MethodHandles.lookup();
              Field count = Box.class.getField("count");
              Object[] copying = {new byte[] {1}, 0, box.value, 0, 1};
              Object[] setting = {box, 1};
              List<ThrowingCallable> uses =
                  List.of(
                      () -> invoke.invoke(arraycopy(), null, copying),
                      () -> invoke.invoke(set, count, setting),
                      () -> invoke.invoke(invoke, set, new Object[] {count, setting}),
                      () ->
                          create.invoke(
                              String.class.getConstructor(byte[].class),
                              (Object) new Object[] {box.value}),
                      () -> lookup.unreflect(set).invoke(count, box, 1),
                      () ->
                          lookup
                              .bind(
                                  count,
                                  "set",
                                  lookup.unreflect(set).type().dropParameterTypes(0, 1))
                              .invoke(box, 1),
                      () -> lookup.unreflect(invoke).invoke(set, count, setting),
                      () -> ((MethodHandle) unreflect.invoke(lookup, set)).invoke(count, box, 1),
                      () -> ((MethodHandle) setter.invoke(lookup, count)).invoke(box, 1));
              for (ThrowingCallable use : uses) {
                assertThatThrownBy(use).isInstanceOf(UnshareableException.class);
              }

              Box unshared = new Box();
              invoke.invoke(set, count, new Object[] {unshared, 1});
              assertThatCode(
                      () -> lookup.unreflect(set).invoke(count, unshared, unshared.count + 1))
                  .doesNotThrowAnyException();
              Method woven = Box.class.getDeclaredMethod("set", Object.class);
              woven.setAccessible(true);
              invoke.invoke(woven, box, new Object[] {"woven"});
              assertThat(List.of(unshared.count, box.value)).containsExactly(2, "woven");
            });
  }

  /** Has no code behind it, so a call that gets past OneHeap throws UnsatisfiedLinkError. */
  static final class Device implements Runnable {
    Object buffer;

    @Override
    public native void run();

    static native void flush(Device device);

    static native int poll();
  }

  @Test
  void aNativeMethodOfTheNamedPackagesRunsOnlyIfItIsListed() {
    alice.run(
        heap -> {
          assertThatThrownBy(() -> Device.flush(null)).isInstanceOf(UnsatisfiedLinkError.class);
          assertThatThrownBy(Device::poll)
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("oneheap-fields.properties", "Device#poll() = local");
        });
  }

  @Test
  void nativeCodeGetsNothingThatLeadsToASharedObject() {
    share(() -> new Object[] {new Device(), new int[1]})
        .on(
            bob,
            shared -> {
              Device local = new Device();
              assertThatThrownBy(local::run).isInstanceOf(UnsatisfiedLinkError.class);
              local.buffer = new ArrayList<>(List.of(Map.of("samples", shared[1])));
              List<ThrowingCallable> uses =
                  List.of(
                      () -> ((Runnable) shared[0]).run(),
                      () -> ((Runnable) local).run(),
                      () -> Device.flush(local),
                      () -> Library.inspectNatively(new Object[] {shared[0]}));
              for (ThrowingCallable use : uses) {
                assertThatThrownBy(use)
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll("native method", "unshared cop");
              }
            });
  }

  @Test
  void whatNativeCodeMayHaveKeptCannotBeShared() {
    share(Box::new)
        .on(
            bob,
            box -> {
              Device device = new Device();
              int[] samples = new int[1];
              device.buffer = new Box(samples);
              assertThatThrownBy(() -> Device.flush(device))
                  .isInstanceOf(UnsatisfiedLinkError.class);
              for (Object reached : List.of(device, device.buffer, samples)) {
                assertThatThrownBy(() -> box.set(reached))
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContaining("Device.flush");
              }
            });
  }

  @Test
  void aStatementUsesASharedArraysElements() {
    Root<int[]> root = share(() -> new int[2]);
    root.locked(bob, ints -> new Statement(ints, "set", new Object[] {1, 7}).execute());
    root.locked(
        alice,
        ints -> {
          assertThat(ints[1]).isEqualTo(7);
          assertThat(new Expression(ints, "get", new Object[] {1}).getValue()).isEqualTo(7);
          Object[] arguments = {new int[1], 0, ints, 0, 1};
          assertThatThrownBy(new Statement(System.class, "arraycopy", arguments)::execute)
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("System.arraycopy", "array.clone()");
        });
  }

  @Test
  void aStatementThatWouldSetADeadFieldThrows() {
    share(Box::new)
        .locked(
            bob,
            box -> {
              Statement set =
                  new Statement(Box.class.getField("count"), "set", new Object[] {box, 1});
              assertThatThrownBy(set::execute)
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("Box", "Field.set", "accessor");
            });
  }

  @Test
  void unsafeThrowsOnASharedFieldWhereverItsOffsetCameFrom() {
    share(Box::new)
        .locked(
            bob,
            box -> {
              Field instance = Unsafe.class.getDeclaredField("theUnsafe");
              instance.setAccessible(true);
              Unsafe unsafe = (Unsafe) instance.get(null);
              Method offsetOf = Unsafe.class.getMethod("objectFieldOffset", Field.class);
              long offset = (Long) offsetOf.invoke(unsafe, Box.class.getField("count"));
              Box unshared = new Box();
              assertThat(unsafe.compareAndSwapInt(unshared, offset, 0, 5)).isTrue();
              assertThat(unshared.count).isEqualTo(5);
              assertThatThrownBy(() -> unsafe.putInt(box, offset, 1))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("Box", "Unsafe", "the field itself");
            });
  }

  @Test
  void aWriteThatNoHookSawIsReportedAtTheNextShowing() {
    share(() -> new Object[] {new int[2], new String[2]})
        .locked(
            alice,
            arrays -> {
              int[] ints = (int[]) arrays[0];
              String[] names = (String[]) arrays[1];
              copyUnseen(new int[] {1}, ints);
              copyUnseen(new String[] {"a"}, names);
              ints[1] = 2;
              names[1] = "b";
              for (Object array : arrays) {
                assertThatThrownBy(() -> Array.get(array, 0))
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll(array.getClass().getTypeName(), "write is lost");
              }
              assertThat(Arrays.deepToString(arrays)).isEqualTo("[[0, 2], [null, b]]");
            });
  }

  /** Sees only the JDK and its own URLs, as a plug-in's loader does. */
  static class Isolating extends URLClassLoader {
    Isolating(URL[] urls) {
      super(urls, null);
    }

    @Override
    public Class<?> loadClass(String name) throws ClassNotFoundException {
      return name.startsWith("java.") ? Class.forName(name) : findClass(name);
    }
  }

  @Test
  void aLibraryWhoseLoaderHidesTheAgentIsWoven() {
    Root<int[]> root = share(() -> new int[] {10});
    root.locked(
        bob,
        numbers -> {
          URL[] urls = {Library.class.getProtectionDomain().getCodeSource().getLocation()};
          for (URLClassLoader loader :
              List.of(new URLClassLoader(urls, null), new Isolating(urls))) {
            try (loader) {
              numbers[0] *= 2;
              Class<?> library = loader.loadClass(Library.class.getName());
              assertThat(library).isNotSameAs(Library.class);
              library.getMethod("scribble", Object.class).invoke(null, (Object) numbers);
            }
          }
        });
    root.locked(alice, numbers -> assertThat(numbers[0]).isEqualTo(43));
  }
}
