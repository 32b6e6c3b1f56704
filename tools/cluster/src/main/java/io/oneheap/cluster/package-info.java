/**
 * Runs servers and nodes as processes on one Linux machine. Only a process that was started here is
 * ever signalled, and none outlives this JVM unless its cluster is detached.
 */
@NullMarked
package io.oneheap.cluster;

import org.jspecify.annotations.NullMarked;
