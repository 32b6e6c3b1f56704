/** Hot sections that run on the node that has their lock. */
@NullMarked
package io.oneheap.systemtests.shipping;

import org.jspecify.annotations.NullMarked;
