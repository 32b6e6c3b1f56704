/** The directory that a backup which follows the heap writes, and the moments that it holds. */
@NullMarked
package io.oneheap.replication.archive;

import org.jspecify.annotations.NullMarked;
