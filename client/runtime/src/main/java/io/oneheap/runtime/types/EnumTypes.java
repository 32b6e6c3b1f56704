package io.oneheap.runtime.types;

import io.oneheap.UnshareableException;

/** Names an enum itself in a slot, as an enum map or set must even when empty. Not for programs. */
public final class EnumTypes {
  private EnumTypes() {}

  /** Returns the enum's number in the type table. It may wait for the heap. */
  public static int numberOf(Class<?> type) {
    Object kind = Kinds.of(type);
    if (kind instanceof Kinds.Refusal refusal) {
      throw new UnshareableException("Its keys are of " + type.getName() + ". " + refusal.reason());
    }
    return Kinds.typeOf((EnumKind) kind);
  }

  public static Class<?> withNumber(int number) {
    return ((EnumKind) Kinds.valueKindOf(number)).type();
  }
}
