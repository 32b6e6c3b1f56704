/** Fetches copies, keeps them in step with the stripe, and evicts them. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.cache;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
