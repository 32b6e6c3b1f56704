/**
 * What operators ask of a server, and its replies. {@link io.oneheap.protocol.operator.ToServer}
 * lists the requests.
 */
@NullMarked
@OutOfLine
package io.oneheap.protocol.operator;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
