/**
 * The program's watches. The node hears which objects have changed. This package knows which of
 * them are parts of a watched one, and runs the program's calls.
 */
@NullMarked
package io.oneheap.runtime.watch;

import org.jspecify.annotations.NullMarked;
