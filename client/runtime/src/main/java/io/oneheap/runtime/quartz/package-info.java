/**
 * Lets the schedulers on a shared Quartz {@code RAMJobStore} carry on for one that has gone.
 *
 * <h2>Quartz</h2>
 *
 * <p>Schedulers on many nodes can use one {@code RAMJobStore} from a root, with {@code org.quartz}
 * among the packages. When a node stops or loses its lease, the others take back the triggers that
 * it had acquired and the jobs that it had blocked, about 3 s later. A firing that it had begun is
 * not repeated. As in Quartz's JDBC cluster, a job may still be running on a node that has lost its
 * lease when another starts the next firing. Its end then saves no job data, and unblocks nothing.
 * If a job ends during an outage, its node saves that end, with the job's data, once service
 * returns. The schedulers keep their record in a root named {@code quartz/marks} and a number.
 */
@NullMarked
package io.oneheap.runtime.quartz;

import org.jspecify.annotations.NullMarked;
