package io.oneheap.protocol;

/** A slot's reference to an object. Two are equal when their ids are, whatever their classes. */
public class Ref {
  private final long id;

  public Ref(long id) {
    this.id = id;
  }

  public final long id() {
    return id;
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof Ref ref && ref.id == id;
  }

  @Override
  public final int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public final String toString() {
    return "#" + id;
  }
}
