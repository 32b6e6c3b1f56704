/** Routes delegated calls to the nodes that have their locks. */
@NullMarked
package io.oneheap.stripe.delegation;

import org.jspecify.annotations.NullMarked;
