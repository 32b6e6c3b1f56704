/**
 * The executor that all nodes share. A node files each task on a page that no other node is using,
 * and each stripe has an agenda of pages. Nodes claim pages as their time comes, and run the tasks.
 *
 * <p>Claims and clocks only spread the work. That a task takes effect once rests on its own lock
 * and state alone: see {@link io.oneheap.runtime.executor.Attempt}.
 *
 * <h2>Runs that a node leaves</h2>
 *
 * <p>Other nodes can take such a run a few seconds later. If none does, the node tries it again
 * after 15 s, then after 1, 4 and 16 minutes, and saves its failure after an hour. A task whose own
 * class the node lacks never starts there, and waits with no limit. The node looks at it ever more
 * rarely, and in the end every 16 minutes.
 *
 * <h2>Tasks</h2>
 *
 * <p>A task is a record or a class that can be shared, and not a lambda. The call shares it, or
 * throws {@code UnshareableException}. Scheduling is a write, like one to a concurrent map: it is
 * saved with the thread's earlier writes, or is part of an atomic body. If that batch is dropped,
 * the future counts as cancelled.
 *
 * <p>Each run is a body of {@code heap.atomically}, on a daemon thread of any node that has asked
 * for the executor. So it keeps the locks that it takes, and cannot wait on anything shared. Its
 * writes are saved in the batch that ends the task. A short task that takes a hot lock is shipped
 * to the node that has it.
 *
 * <table>
 * <tr><th>What happens to a run <th>What follows
 * <tr><td>It throws, or returns what cannot be shared
 *     <td>Its writes are dropped. The exception is logged, and saved for {@code get}; one that
 *         cannot be shared becomes a {@code RuntimeException} with the same text and trace. A
 *         periodic task ends
 * <tr><td>Its node dies or loses its lease
 *     <td>Another node repeats it, about 4 s later
 * <tr><td>Its node dies, and so do three more while they repeat it
 *     <td>It fails with an {@code IllegalStateException} that says so, since it may be what ends
 *         them. A node makes only one such third repeat at a time. A JVM that exits in order does
 *         not count, unless the task has called {@code System.exit}
 * <tr><td>The servers are away, or their store is full
 *     <td>It is repeated until that is over
 * <tr><td>Its batch is refused, or it loses its moment
 *     <td>It is repeated 12 times, with about 13 s of pauses, and then fails with that exception.
 *         A periodic task that is refused only skips that run
 * <tr><td>It reads one moment for over 30 s, and meets a change
 *     <td>It fails at once, since a repeat would too. Put a long walk in {@code heap.snapshot}, or
 *         split it into tasks
 * <tr><td>It needs a class, a method, a field or a constant that its node lacks, as in a rolling
 *         deploy
 *     <td>That node leaves it to others. Code that the scheduling node itself lacks fails it at
 *         once
 * <tr><td>It throws while its JVM exits, or after Spring has begun to close the application
 *     <td>That node leaves it to others. A {@code get} there throws {@code OutcomeUnknownException}
 * <tr><td>It is cancelled
 *     <td>{@code cancel} returns true and the run's writes are dropped, unless they were saved
 *         first. {@code cancel(true)} also interrupts it, on any node. A task that cancels itself
 *         keeps its writes
 * </table>
 *
 * <p><b>A repeat does again whatever the task did outside the heap.</b> Give a mail or an SQL row a
 * key, so that the second is ignored. A node logs a warning for each run that it undoes to be
 * repeated. {@code oneheap tasks} and the metrics show what is due and what has failed.
 *
 * <p>A future is a shared object, so store it to wait or cancel elsewhere. Periods, {@code
 * invokeAll} and {@code invokeAny} are as in the JDK, and a fixed rate makes up the runs that it
 * missed. Each call schedules a new task, so a job for the whole cluster needs a note of its own:
 *
 * <pre>{@code
 * heap.atomically(List.of(jobs), () -> {
 *   if (jobs.nightly == null) jobs.nightly = later.scheduleAtFixedRate(new Report(), 1, 24, HOURS);
 * });
 * }</pre>
 *
 * <h2>Shutting down</h2>
 *
 * <p>A shutdown concerns one node, and a later {@code heap.executor(name)} there starts afresh.
 *
 * <table>
 * <tr><th>Call <th>This node <th>The heap keeps
 * <tr><td>{@code shutdown}, {@code close}
 *     <td>Rejects new tasks, and finishes those of its own that are due, unless the servers are
 *         away
 *     <td>Later tasks, periodic ones too
 * <tr><td>{@code shutdownNow}
 *     <td>Also interrupts its runs. It returns an empty list
 *     <td>Every task that has not ended. An interrupted run that throws is repeated elsewhere
 * </table>
 *
 * <p>To delete an executor with its tasks, shut it down on every node and call {@code
 * heap.removeRoot} for {@code "oneheap/executor/" + name} and {@code "oneheap/failed tasks/" +
 * name}.
 *
 * <h2>Time and limits</h2>
 *
 * <ul>
 *   <li>A task is due at a date. A node goes by its own clock, but never behind that of the first
 *       stripe's active, or over 3 s ahead of it. If the active's date jumps by over 3 s, as in a
 *       failover to a wrong clock, nodes log a warning and go by the time that the stripe has
 *       counted. The root {@code oneheap/clock} ties that count to a date. So with right clocks no
 *       task is early, and a wrong clock costs about 3 s at most.
 *   <li>That count has the time for which the active's machine is suspended, unless a hypervisor
 *       hides that from Linux. Once all the stripe's machines have rebooted together, only their
 *       dates can tell it, so check their clocks then.
 *   <li>A node runs up to 64 tasks of an executor at once for each stripe, earliest first. There is
 *       no order between tasks.
 *   <li>A task lives on the stripe of its caller's first lock. With no lock, it goes to any stripe,
 *       and so may wait for one that is away.
 *   <li>Tasks wait while the store is full.
 *   <li>A task that has ended or been cancelled keeps its small future, with its result, until a
 *       node looks at its page of up to 250 tasks. That is when the page is due, or in a round that
 *       takes about 10 s, and 1 s more for each 500 tasks that wait on the stripe. A page on which
 *       others still wait keeps one such future.
 * </ul>
 *
 * <h2>The executor</h2>
 *
 * <p>{@code heap.executor} is built on the nodes, from ordinary shared objects.
 *
 * <p>Each node fills <i>pages</i> of 250 tasks with like times, and no thread waits for a page that
 * another is using. Each stripe has an <i>agenda</i> of pages, whose lock is needed a few times for
 * each page. A node claims a page shortly before its time, renews its claim each second, and gives
 * back the pages that it is late for. A task that is due within 3 s goes straight to the threads of
 * the node that scheduled it. A shipped section names such a task in its answer, and files it on a
 * page that waits 2 to 3 s, in case its caller is gone. Claims only spread the work: a run takes
 * effect only if its task, under its own lock, still awaits it.
 */
@NullMarked
package io.oneheap.runtime.executor;

import org.jspecify.annotations.NullMarked;
