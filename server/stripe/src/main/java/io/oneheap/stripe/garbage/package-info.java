/** Finds and frees the objects that neither a root nor a node can reach. */
@NullMarked
package io.oneheap.stripe.garbage;

import org.jspecify.annotations.NullMarked;
