/**
 * Gets a mirror's JVM to compile the active's code before it is needed, by running that code on a
 * scratch stripe in memory. Nothing here touches the real stripe, a socket or a file.
 */
@NullMarked
package io.oneheap.stripe.warmup;

import org.jspecify.annotations.NullMarked;
