/**
 * What operators ask of a server, and its replies. {@link io.oneheap.protocol.operator.ToServer}
 * lists the requests.
 */
@NullMarked
package io.oneheap.protocol.operator;

import org.jspecify.annotations.NullMarked;
