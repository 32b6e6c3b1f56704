/**
 * A replica's settings, status and state machine, and what all of its parts use: its clock, its
 * warnings and its queue of disk tasks.
 */
@NullMarked
package io.oneheap.replication.base;

import org.jspecify.annotations.NullMarked;
