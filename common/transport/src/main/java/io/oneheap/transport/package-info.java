/** The network over TCP. A peer that misbehaves or stalls affects only its own connection. */
@NullMarked
package io.oneheap.transport;

import org.jspecify.annotations.NullMarked;
