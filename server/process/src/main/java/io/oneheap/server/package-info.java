/** The process around a stripe's core: its command line, thread, sockets, disk and memory. */
@NullMarked
package io.oneheap.server;

import org.jspecify.annotations.NullMarked;
