/** The blocking calls that the runtime makes for a thread of the program. */
@NullMarked
package io.oneheap.node.api;

import org.jspecify.annotations.NullMarked;
