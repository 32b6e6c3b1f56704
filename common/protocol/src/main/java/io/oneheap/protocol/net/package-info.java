/**
 * The network as the cores see it: ordered frames on connections that may break. Real sockets and
 * the simulator both implement it.
 */
@NullMarked
@OutOfLine
package io.oneheap.protocol.net;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
