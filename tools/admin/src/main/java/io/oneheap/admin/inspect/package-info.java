/** Reads a running heap's objects, nodes and locks, with none of the program's classes. */
@NullMarked
package io.oneheap.admin.inspect;

import org.jspecify.annotations.NullMarked;
