/**
 * The messages between nodes and stripes. Each feature has a class that defines its messages in
 * both directions, and a codec. {@code ToStripe} and {@code ToNode} join them.
 */
@NullMarked
@OutOfLine
package io.oneheap.protocol.message;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
