/** The links on which a stripe's active reaches the actives of the other stripes. */
@NullMarked
package io.oneheap.stripe.link;

import org.jspecify.annotations.NullMarked;
