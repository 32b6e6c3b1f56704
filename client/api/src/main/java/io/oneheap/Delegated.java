package io.oneheap;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets a {@code synchronized} method of a shared object run on the node that has the object's lock,
 * so that a lock which many nodes want need not move between them.
 *
 * <p>A call takes effect exactly once, and returns when that is saved. The body may run on another
 * node and thread, and more than once, so it should use only shared objects and its arguments. It
 * may not wait, or take another shared lock.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Delegated {}
