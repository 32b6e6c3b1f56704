/**
 * The JDK's collections, made shareable. Woven code creates a {@code Shell}: a generated subclass
 * that is the plain JDK collection until it is shared, and then forwards every call to a {@code
 * Backing} that keeps the contents in the heap.
 *
 * <p>A change ships only the slots that it touched. No hash code leaves a JVM, since enums and
 * identity hash differently in each. What cannot follow a collection into the heap, such as an
 * iterator that was open then, throws.
 */
@NullMarked
package io.oneheap.runtime.collections;

import org.jspecify.annotations.NullMarked;
