/**
 * Java objects on top of a node. Whatever a program does to a shared object works, or throws at
 * once with the cause and the remedy.
 */
@NullMarked
package io.oneheap.runtime;

import org.jspecify.annotations.NullMarked;
