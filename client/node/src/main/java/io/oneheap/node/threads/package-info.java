/** Runs the core for real threads, with a mutex, sockets and blocking calls. */
@NullMarked
package io.oneheap.node.threads;

import org.jspecify.annotations.NullMarked;
