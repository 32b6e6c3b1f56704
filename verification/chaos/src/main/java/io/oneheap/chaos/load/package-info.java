/** The programs that nodes run: plain Java under the agent, which uses only the public API. */
@NullMarked
package io.oneheap.chaos.load;

import org.jspecify.annotations.NullMarked;
