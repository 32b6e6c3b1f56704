/** What a server counts, times and logs about its own work. */
@NullMarked
package io.oneheap.stripe.metrics;

import org.jspecify.annotations.NullMarked;
