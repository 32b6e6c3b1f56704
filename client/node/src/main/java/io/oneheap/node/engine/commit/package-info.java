/** Turns drafts into batches, and follows each batch until it is saved or refused. */
@NullMarked
package io.oneheap.node.engine.commit;

import org.jspecify.annotations.NullMarked;
