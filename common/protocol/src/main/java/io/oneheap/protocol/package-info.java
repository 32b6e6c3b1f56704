/**
 * The wire format: ids, values, changes and the messages between nodes and stripes. It is the one
 * definition that both sides use.
 */
@NullMarked
package io.oneheap.protocol;

import org.jspecify.annotations.NullMarked;
