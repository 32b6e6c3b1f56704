package io.oneheap.runtime.collections.values;

import io.oneheap.runtime.spi.ValueKind;

/** A kind of value for some of the JDK's private classes. */
public interface CollectionValue extends ValueKind {
  boolean covers(Class<?> type);
}
