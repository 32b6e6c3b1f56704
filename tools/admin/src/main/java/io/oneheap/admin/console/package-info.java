/**
 * Metrics, probes and the console over HTTP. They ask the servers as any operator does, so none
 * runs on a core thread.
 */
@NullMarked
package io.oneheap.admin.console;

import org.jspecify.annotations.NullMarked;
