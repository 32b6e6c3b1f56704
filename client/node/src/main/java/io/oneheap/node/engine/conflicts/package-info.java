/** Finds a write that would overwrite a change which its thread never saw. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.conflicts;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
