/**
 * What the checker knows of the heap: its layout, every batch and version, and what each thread may
 * be shown. It shares no logic with the cores.
 */
@NullMarked
package io.oneheap.simulator.model;

import org.jspecify.annotations.NullMarked;
