package io.oneheap.runtime.collections;

import io.oneheap.runtime.ValueKind;

/** A kind of value for some of the JDK's private classes. */
interface CollectionValue extends ValueKind {
  boolean covers(Class<?> type);
}
