package io.oneheap.spring.session;

import io.oneheap.UnshareableException;
import io.oneheap.spring.copy.Copier;
import java.security.Principal;
import java.util.function.Consumer;
import org.springframework.util.ClassUtils;

/**
 * Decides whether a new attribute is shared, copied or refused. A library can change a copy unseen,
 * so the program's own attributes are shared or refused, unless it has asked for copies.
 */
record AttributeRule(Store store, Copies copies) {
  private static final String SPRING = "org.springframework.";

  /** Returns whether Spring itself keeps this attribute: a login, a token or a flash message. */
  static boolean isSprings(String name) {
    return name.startsWith("SPRING_SECURITY_") || name.startsWith(SPRING);
  }

  /** Gives {@code put} the value itself, or a copy of it. Needs the session's lock. */
  void apply(String name, Object value, Consumer<Object> put) {
    if (mustBeCopy(name, value)) {
      put.accept(copy(name, value, "cannot be copied."));
      return;
    }
    try {
      put.accept(value);
    } catch (UnshareableException e) {
      String reason = "can be neither shared nor copied. " + e.getMessage();
      if (!mayBeCopy(name, value)) {
        throw refusal(
            name,
            reason,
            "A copy can miss a change, so it must be asked for: if the attribute changes only in"
                + " its session's requests, or in withLock, add its name to"
                + " oneheap.session.copied-attributes.");
      }
      put.accept(copy(name, value, reason));
    }
  }

  private boolean mustBeCopy(String name, Object value) {
    return (store.copiedAttributes().contains(name) && CopyPacker.canChangeAsCopy(store, value))
        || copies.areReachedFrom(value);
  }

  /** What was a copy may stay one. The copier itself refuses a constant that can change. */
  private boolean mayBeCopy(String name, Object value) {
    return isSprings(name)
        || store.copiedAttributes().contains(name)
        || isPrincipal(value)
        || copies.haveInLogin(value)
        || store.origins().get(value) != null
        || store.copier().isConstant(value);
  }

  /** A program may keep a login's objects under names of its own. */
  static boolean isPrincipal(Object value) {
    return value instanceof Principal
        || Copier.isSecuritys(value)
        || ClassUtils.getAllInterfacesAsSet(value).stream()
            .anyMatch(type -> type.getName().startsWith(SPRING + "security."));
  }

  private Object copy(String name, Object value, String otherwise) {
    try {
      return copies.copy(name, value);
    } catch (UnshareableException e) {
      throw refusal(name, otherwise, String.valueOf(e.getMessage()));
    }
  }

  private static UnshareableException refusal(String name, String reason, String more) {
    return new UnshareableException(
        "The session attribute \"%s\" %s %s".formatted(name, reason, more));
  }
}
