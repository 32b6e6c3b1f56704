/** What the node knows of each thread, and the checks on whether that thread may go on. */
@NullMarked
package io.oneheap.node.section;

import org.jspecify.annotations.NullMarked;
