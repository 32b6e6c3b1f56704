/**
 * What all shared collections build on: a {@link Shell}, the {@link Backing} that it forwards to,
 * and the slots that hold its {@link Contents}.
 */
@NullMarked
package io.oneheap.runtime.collections.contents;

import org.jspecify.annotations.NullMarked;
