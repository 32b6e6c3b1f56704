/**
 * One ordered log of opaque records on three servers. A record is applied only once it is saved:
 * forced to disk on the active and on a mirror. No saved record is lost or changed while at most
 * one disk at a time is lost, damaged or rolled back. Everything here runs on the owner's thread,
 * except the tasks that it gives to the disk.
 */
@NullMarked
package io.oneheap.replication;

import org.jspecify.annotations.NullMarked;
