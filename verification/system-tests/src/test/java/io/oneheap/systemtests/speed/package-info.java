/** Prints the timings that the docs publish. These run only when named, and assert no speed. */
package io.oneheap.systemtests.speed;
