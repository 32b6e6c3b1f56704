/** One server's log, and the files that hold it. */
@NullMarked
package io.oneheap.replication.log;

import org.jspecify.annotations.NullMarked;
