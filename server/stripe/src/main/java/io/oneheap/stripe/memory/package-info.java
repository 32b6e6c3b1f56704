/** A server's files and connections in memory, for the warm-up's scratch stripe and for tests. */
@NullMarked
package io.oneheap.stripe.memory;

import org.jspecify.annotations.NullMarked;
