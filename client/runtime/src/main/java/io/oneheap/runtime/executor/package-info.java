/**
 * The executor that all nodes share. A node files each task on a page that no other node is using,
 * and each stripe has an agenda of pages. Nodes claim pages as their time comes, and run the tasks.
 *
 * <p>Claims and clocks only spread the work. That a task takes effect once rests on its own lock
 * and state alone: see {@link io.oneheap.runtime.executor.Attempt}.
 */
@NullMarked
package io.oneheap.runtime.executor;

import org.jspecify.annotations.NullMarked;
