/** Tells the node where a call or a task begins and ends, so that it knows what each may see. */
@NullMarked
package io.oneheap.runtime.calls;

import org.jspecify.annotations.NullMarked;
