/** Runs the shop as separate programs that take turns on one heap. */
package io.oneheap.compatibility;
