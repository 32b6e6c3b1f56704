/** Hands out a snapshot as a backup, and verifies and restores backup files. */
@NullMarked
package io.oneheap.replication.backup;

import org.jspecify.annotations.NullMarked;
