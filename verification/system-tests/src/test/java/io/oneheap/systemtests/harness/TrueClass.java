package io.oneheap.systemtests.harness;

/** Finds a substitute's own class, which a woven call of {@code getClass} hides. */
public final class TrueClass {
  private TrueClass() {}

  @SuppressWarnings("unchecked")
  public static <T> Class<? extends T> of(T object) {
    try {
      return (Class<? extends T>) Object.class.getMethod("getClass").invoke(object);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("every object has getClass", e);
    }
  }
}
