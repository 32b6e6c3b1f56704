/**
 * Runs the real server and node cores on a fake clock, network and disk, and checks the promises
 * against what threads did and saw and what disks hold. A seed decides everything: nothing here may
 * depend on real time, the garbage collector or identity hashes.
 *
 * <p>{@code SimulatedCluster} holds the machines, {@code SimulatedThread} runs programs on them,
 * and {@code Faults} harms them. {@code BatchHistory}, {@code ThreadView}, {@code Claims} and
 * {@code Excuses} are the checker; they share no logic with the cores. {@code RandomRun} draws a
 * whole run from a seed, and the scenario tests script one by hand.
 */
@NullMarked
package io.oneheap.simulator;

import org.jspecify.annotations.NullMarked;
