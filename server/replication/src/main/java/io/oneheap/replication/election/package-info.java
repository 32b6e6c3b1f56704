/** Who may vote, when a server stands for a view, and when it has won. */
@NullMarked
package io.oneheap.replication.election;

import org.jspecify.annotations.NullMarked;
