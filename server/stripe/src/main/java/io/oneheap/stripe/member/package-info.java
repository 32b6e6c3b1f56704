/** The nodes that the active knows, and the ordered stream of messages to each. */
@NullMarked
package io.oneheap.stripe.member;

import org.jspecify.annotations.NullMarked;
