/**
 * Runs the engine on real threads: the mutex, sockets and parking. It holds no rule of the heap.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.host;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
