/** Plans which partitions should move, orders the moves, and watches them. */
@NullMarked
package io.oneheap.admin.moves;

import org.jspecify.annotations.NullMarked;
