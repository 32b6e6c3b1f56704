/** Watches, on real processes. */
package io.oneheap.systemtests.watch;
