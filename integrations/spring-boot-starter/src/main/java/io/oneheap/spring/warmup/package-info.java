/**
 * Warms a new node before it reports ready.
 *
 * <p>A request passes through several times as much code on a node as on a plain JVM. Until the JVM
 * has compiled that, a node with its whole load falls seconds behind. So a node of a site with at
 * least 500 live sessions first serves made-up visitors, and reads some real sessions with no lock.
 * That ends after a fixed number of requests, at {@code oneheap.session.warm-up}, or when a real
 * request finds its session here. Meanwhile the port is open and liveness is correct, but readiness
 * and the health indicator say {@code OUT_OF_SERVICE}. A node that is shut down meanwhile never
 * reports ready: {@code SpringApplication.run} throws {@code AbandonedRunException}.
 *
 * <p>None of the application's filters, controllers or listeners runs, and no session of its own
 * changes or counts as accessed. The classes of the attributes that are read are initialised, but
 * only after its runners and its listeners for {@code ApplicationReadyEvent}. The made-up sessions
 * are garbage from the start, and count in the node's own statistics.
 */
@NullMarked
package io.oneheap.spring.warmup;

import org.jspecify.annotations.NullMarked;
