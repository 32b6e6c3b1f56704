/**
 * Java objects on top of a node. Whatever a program does to a shared object works, or throws at
 * once with the cause and the remedy.
 *
 * <p>The packages are layers, and each uses only those before it: {@code spi}, {@code jvm}, {@code
 * types}, {@code sharing}; then {@code calls}, {@code arrays} and {@code monitors}; {@code fields};
 * the features {@code collections}, {@code atomics}, {@code coordination} and {@code delegation};
 * and {@code boot}. None of them is for programs.
 */
@NullMarked
package io.oneheap.runtime;

import org.jspecify.annotations.NullMarked;
