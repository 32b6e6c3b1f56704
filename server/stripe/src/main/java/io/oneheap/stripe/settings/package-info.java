/** How one server is set up, and when its store counts as full. */
@NullMarked
package io.oneheap.stripe.settings;

import org.jspecify.annotations.NullMarked;
