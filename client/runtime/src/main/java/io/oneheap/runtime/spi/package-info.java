/**
 * The contracts between the runtime's layers, woven classes and the agent. A new family of
 * shareable classes implements {@link Catalog}, and a {@link Kind} or {@link ValueKind} for each.
 */
@NullMarked
package io.oneheap.runtime.spi;

import org.jspecify.annotations.NullMarked;
