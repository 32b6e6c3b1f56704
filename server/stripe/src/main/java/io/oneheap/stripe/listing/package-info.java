/** The log's list of the nodes that may hold each lock, as every server keeps it. */
@NullMarked
package io.oneheap.stripe.listing;

import org.jspecify.annotations.NullMarked;
