/**
 * Fake time, processes, network and disks on one thread. Every choice comes from one seed, so a run
 * replays exactly. Nothing here knows what the processes do.
 */
@NullMarked
package io.oneheap.simulator.world;

import org.jspecify.annotations.NullMarked;
