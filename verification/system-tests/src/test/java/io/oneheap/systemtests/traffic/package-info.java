/** What moving locks and changes between nodes puts on the wire. */
@NullMarked
package io.oneheap.systemtests.traffic;

import org.jspecify.annotations.NullMarked;
