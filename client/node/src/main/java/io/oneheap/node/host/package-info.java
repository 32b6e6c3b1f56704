/**
 * Runs the engine on real threads: the mutex, sockets and parking. It holds no rule of the heap.
 */
@NullMarked
package io.oneheap.node.host;

import org.jspecify.annotations.NullMarked;
