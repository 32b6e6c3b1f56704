/** Turns drafts into batches, and follows each batch until it is saved or refused. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.commit;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
