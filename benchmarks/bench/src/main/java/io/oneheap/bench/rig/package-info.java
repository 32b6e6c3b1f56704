/**
 * The processes that a run measures: its servers, which may be a peer's or the user's own, and its
 * nodes, which may be on other machines. Nothing that is started here outlives the run.
 */
@NullMarked
package io.oneheap.bench.rig;

import org.jspecify.annotations.NullMarked;
