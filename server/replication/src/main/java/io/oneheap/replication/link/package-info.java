/** The connections and messages between the servers of a stripe. */
@NullMarked
package io.oneheap.replication.link;

import org.jspecify.annotations.NullMarked;
