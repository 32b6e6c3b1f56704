/** Finds a write that would overwrite a change which its thread never saw. */
@NullMarked
package io.oneheap.node.engine.conflicts;

import org.jspecify.annotations.NullMarked;
