package io.oneheap;

import java.util.List;

/**
 * An earlier {@code drainTo} of this unshared queue threw {@link OutcomeUnknownException}, and no
 * stripe remembers any longer whether its shared target got the elements. So they are handed to the
 * program, once, in place of the next element that it takes. The call itself has done nothing.
 */
public final class UndecidedDrainException extends HeapException {
  private static final long serialVersionUID = 1;

  private final transient List<Object> elements;

  public UndecidedDrainException(String message, List<?> elements) {
    super(message);
    this.elements = List.copyOf(elements);
  }

  /** Returns the drained elements, in order. The target got all of them or none. */
  public List<Object> elements() {
    return elements;
  }
}
