/** The network over TCP. A peer that misbehaves or stalls affects only its own connection. */
@NullMarked
@OutOfLine
package io.oneheap.transport;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
