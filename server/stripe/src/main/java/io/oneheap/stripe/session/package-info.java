/** The connections of nodes and operators, and the view that joins them to the features. */
@NullMarked
package io.oneheap.stripe.session;

import org.jspecify.annotations.NullMarked;
