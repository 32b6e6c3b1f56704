/** The shared cache, on real processes. */
package io.oneheap.systemtests.cache;
