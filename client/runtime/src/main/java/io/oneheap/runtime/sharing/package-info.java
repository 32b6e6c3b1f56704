/**
 * Turns Java values into slot values and back. {@link Shared} is the way in. {@link Sharing} gives
 * a whole graph its handles, while other threads may be writing or locking its objects.
 */
@NullMarked
package io.oneheap.runtime.sharing;

import org.jspecify.annotations.NullMarked;
