/**
 * The disk as a replica sees it: a directory of files, and lanes that work on it without blocking
 * the owner's thread. Real files and the simulator both implement it.
 */
@NullMarked
package io.oneheap.replication.disk;

import org.jspecify.annotations.NullMarked;
