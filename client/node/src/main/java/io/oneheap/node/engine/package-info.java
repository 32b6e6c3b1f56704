/**
 * The state that all threads share, and the rules on it. One thread at a time runs it. It owns no
 * threads and does no I/O, so the simulator can drive it.
 */
@NullMarked
package io.oneheap.node.engine;

import org.jspecify.annotations.NullMarked;
