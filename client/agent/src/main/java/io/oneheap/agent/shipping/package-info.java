/**
 * Prepares the named packages for shipping. Each locked section gets a <i>twin</i> that another
 * node can run, and each use of something local to a node gets a guard that stops a twin.
 */
@NullMarked
package io.oneheap.agent.shipping;

import org.jspecify.annotations.NullMarked;
