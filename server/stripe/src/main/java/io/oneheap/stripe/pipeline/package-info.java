/** The queue between the active's front and its back, and the rule for who may touch what. */
@NullMarked
package io.oneheap.stripe.pipeline;

import org.jspecify.annotations.NullMarked;
