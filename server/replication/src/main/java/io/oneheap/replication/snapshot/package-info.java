/** Writes, keeps and reads the snapshot files that let the log be cut. */
@NullMarked
package io.oneheap.replication.snapshot;

import org.jspecify.annotations.NullMarked;
