/**
 * Blocks of records under a checksum, which make up the log, the snapshots and what mirrors are
 * sent.
 */
@NullMarked
package io.oneheap.replication.block;

import org.jspecify.annotations.NullMarked;
