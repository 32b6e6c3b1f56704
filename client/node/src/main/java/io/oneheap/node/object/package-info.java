/**
 * What the node knows of each shared object: its handle, its versions, its unsaved edits and their
 * batches, and its lock. These are data structures, which send nothing.
 */
@NullMarked
package io.oneheap.node.object;

import org.jspecify.annotations.NullMarked;
