/** Shared collections behave as the JDK's do, from any node, and ship only what changed. */
package io.oneheap.systemtests.collections;
