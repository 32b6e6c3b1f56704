/** What happened in a run: every call, every fault and the final heap. */
@NullMarked
package io.oneheap.chaos.history;

import org.jspecify.annotations.NullMarked;
