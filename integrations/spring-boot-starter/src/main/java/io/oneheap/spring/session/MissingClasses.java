package io.oneheap.spring.session;

import io.oneheap.UnshareableException;
import io.oneheap.spring.stored.StoredCopy;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/** Decides what becomes of an attribute that has a class which this node lacks. */
record MissingClasses(Store store, Copies copies) {
  private static final Log LOG = LogFactory.getLog(OneHeapSession.class);

  /**
   * A program takes null for no attribute, and stores a new one over it. So only a class that is
   * gone as a whole reads as null, and Spring's attributes, without which no page could be served.
   */
  void requireReadsAsNull(String name, UnshareableException e) {
    if (!isForMissingClass(e)) {
      throw e;
    }
    StoredCopy copy = copies.storedAs(name);
    boolean isOwnClass =
        copy == null
            ? e.getCause() instanceof ClassNotFoundException
            : store.copier().lacks(copy.shapeName());
    if (!isOwnClass && !AttributeRule.isSprings(name)) {
      UnshareableException refusal =
          new UnshareableException(
              ("This node lacks the class of a part of the session attribute \"%s\". Deploy that"
                      + " class, or replace or remove the attribute. %s")
                  .formatted(name, e.getMessage()));
      refusal.initCause(e);
      throw refusal;
    }
    LOG.warn("The session attribute \"%s\" reads as null. %s".formatted(name, e.getMessage()));
  }

  private static boolean isForMissingClass(@Nullable Throwable failure) {
    return failure instanceof ClassNotFoundException
        || (failure != null && isForMissingClass(failure.getCause()));
  }
}
