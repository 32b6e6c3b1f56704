/** Prints the timings of single features. These run only when named, and assert no speed. */
package io.oneheap.systemtests.speed;
