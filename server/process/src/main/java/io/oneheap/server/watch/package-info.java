/**
 * What operators see of a heap: metrics, probes, the console, objects and locks. All of it is a
 * client of the servers, so none of it runs on a core thread.
 */
@NullMarked
package io.oneheap.server.watch;

import org.jspecify.annotations.NullMarked;
