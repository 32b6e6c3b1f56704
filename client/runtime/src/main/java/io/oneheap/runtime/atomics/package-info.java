/**
 * Volatile fields and the JDK's atomic scalars, linearizable across nodes. Each use takes the
 * object's {@code Guard}, so it rests on a grant and is never stale. A write counts as a release.
 *
 * <p>Programs keep the JDK's own classes. When a node first shares one of them, the agent rewrites
 * that class to ask {@link AtomicHooks} about each instance, so no caller can miss the shared
 * value.
 */
@NullMarked
package io.oneheap.runtime.atomics;

import org.jspecify.annotations.NullMarked;
