package io.oneheap.protocol;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Keeps the JVM's compiler from copying a node's larger methods into their callers. The build of
 * the agent's jar reads this. A method goes by the nearest mark: its own, that of a class around
 * it, or its package's.
 *
 * <p>Mark nothing that woven code calls for an unshared object, nor what a field's read should
 * inline.
 */
@Retention(RetentionPolicy.CLASS)
@Target({ElementType.PACKAGE, ElementType.TYPE, ElementType.METHOD})
public @interface OutOfLine {
  /** False exempts a part of something that is marked. */
  boolean value() default true;
}
