/** Volatile fields and the JDK's atomic classes, shared between real nodes. */
package io.oneheap.systemtests.atomics;
