/** Tells the stripe which objects this node could still use, and lets go of the rest. */
@NullMarked
package io.oneheap.node.engine.garbage;

import org.jspecify.annotations.NullMarked;
