package io.oneheap.unwoven;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Knows no class of the named packages, as a library does not. */
public final class Library {
  /** Proves whether a node ran a class's initialiser. */
  public enum Loud {
    ONE;

    static {
      System.setProperty("loud", "initialised");
    }
  }

  /** Keeps the array that it was made with. */
  public static final class Ring {
    private final String[] names;

    public Ring(String[] names) {
      this.names = names;
    }

    public void push(String name) {
      System.arraycopy(names, 0, names, 1, names.length - 1);
      names[0] = name;
    }

    @Override
    public String toString() {
      return names[0]
          + Stream.<Object[]>of(names).map(Arrays::toString).toList()
          + names.clone()[1];
    }
  }

  /** Has no fields, so only its lock stands in the way of sharing a subclass. */
  public static class Locking {
    public synchronized void run(Runnable body) {
      body.run();
    }
  }

  private Library() {}

  public static void locked(Object lock, Runnable body) {
    synchronized (lock) {
      body.run();
    }
  }

  public static List<String> asList(String[] names) {
    return Arrays.asList(names);
  }

  /** Has no code behind it, so a call that gets past OneHeap throws UnsatisfiedLinkError. */
  public static native void compress(byte[] bytes);

  public static void inspectNatively(Object anything) {
    Inspector.inspectNatively(anything);
  }

  /** Apart, since an earlier agent may load no class that has such a method. */
  private static final class Inspector {
    private static native void inspect(Object anything);

    static void inspectNatively(Object anything) {
      inspect(anything);
    }
  }

  /** Its caller cannot tell from the call that it is native. */
  public static final class Codec {
    private Codec() {}

    static native void encode(Object anything);
  }

  public static void encode(Object anything) {
    Codec.encode(anything);
  }

  public static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes);
  }

  /** Copies as a mocking or mapping tool does. */
  public static void copyFields(Object from, Object to) throws IllegalAccessException {
    for (Field field : from.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        field.set(to, field.get(from));
      }
    }
  }

  public static int sum(int[] numbers) {
    return Arrays.stream(numbers).sum();
  }

  public static void scribble(Object numbers) {
    ((int[]) numbers)[0]++;
  }

  public static String describe(Supplier<Object[]> getter) {
    return Arrays.deepToString(getter.get());
  }
}
