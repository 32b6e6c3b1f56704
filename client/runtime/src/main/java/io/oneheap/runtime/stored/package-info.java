/**
 * What the runtime keeps in the heap for its executors and caches. The agent weaves this package as
 * it does a program's, and the heap knows its classes and fields by name. Not for programs.
 */
@NullMarked
package io.oneheap.runtime.stored;

import org.jspecify.annotations.NullMarked;
