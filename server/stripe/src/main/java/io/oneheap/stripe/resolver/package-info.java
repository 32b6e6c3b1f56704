/** Decides the parts whose writers are slow or gone, by asking the other stripes. */
@NullMarked
package io.oneheap.stripe.resolver;

import org.jspecify.annotations.NullMarked;
