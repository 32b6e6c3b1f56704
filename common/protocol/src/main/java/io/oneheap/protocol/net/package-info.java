/**
 * The network as the cores see it: ordered frames on connections that may break. Real sockets and
 * the simulator both implement it.
 */
@NullMarked
package io.oneheap.protocol.net;

import org.jspecify.annotations.NullMarked;
