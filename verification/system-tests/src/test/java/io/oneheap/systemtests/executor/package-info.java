/** The shared executor, on real processes. */
package io.oneheap.systemtests.executor;
