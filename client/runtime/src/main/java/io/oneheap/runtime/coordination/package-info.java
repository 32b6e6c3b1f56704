/**
 * Waiting, explicit locks, latches, semaphores and queues, across nodes. Woven code creates a
 * subclass of the JDK's class, which works within the JVM until it is shared.
 *
 * <p>The stripe knows only locks and objects. A thread waits by watching a copy, and is woken by
 * the invalidation that any change brings, so no failover or death can lose a wake-up.
 *
 * <h2>Locks and queues in detail</h2>
 *
 * <p>The finer rules of shared locks, latches, semaphores and queues.
 *
 * <h2>Explicit locks</h2>
 *
 * <ul>
 *   <li>If the node that last had the lock is silent or cannot finish a save, {@code tryLock()}
 *       waits as {@code lock} does, and so does {@code isLocked}. The timed form then returns
 *       false, up to 10 s past its limit.
 *   <li>When an interrupt or a time-out races a grant, the thread either holds the lock or holds
 *       nothing.
 *   <li>OneHeap's own exception can skip an {@code unlock}, as when {@code finally} reads the lock
 *       from a field that is not {@code final}. The lock is then released as the exception leaves
 *       the {@code try} block or method that took it, and a later {@code unlock} does nothing. If
 *       the section has failed and something catches the exception first, the lock is released at
 *       the end of the method with the {@code finally} or the {@code catch}, of that pass of its
 *       loop, or of the pool's task.
 *   <li>A cached {@code final} field can be read in a failed section, in an outage and after an
 *       expiry. If its object is being fetched again, the read waits about 0.2 s for silent
 *       servers. If a constructor passes {@code this} on before it sets the field, a cached null,
 *       zero or false may be outdated, and is read like any other field.
 *   <li>A lock can be shared while threads hold it. They keep it, and all others wait for them,
 *       even readers.
 * </ul>
 *
 * <p>A named lock is identified by 59 bits of its name's SHA-256 hash. If two names collided they
 * would share one lock, and each would still be exclusive.
 *
 * <h2>Fairness</h2>
 *
 * <p>At a fair lock, semaphore or queue, a thread loses its place if its node dies or its lease
 * expires, or if it stalls for 3 s since it holds a lock of a stripe that is down.
 *
 * <ul>
 *   <li>The order is open among threads that ask while the lock's stripe is not serving. So it is
 *       among those that reach a semaphore or a queue before any waiter's place is saved.
 *   <li>As in the JDK, {@code tryLock}, {@code tryAcquire}, {@code poll} and {@code offer} with no
 *       time pass the line. So does {@code heap.atomically}, for the locks in its list.
 * </ul>
 *
 * <h2>Queues</h2>
 *
 * <ul>
 *   <li>If a linked queue's {@code removeIf} has a filter that uses that queue, what it has chosen
 *       so far is removed first.
 *   <li>A drain into your own class that takes a shared lock is a release each time that class
 *       leaves it, which saves each element's move by itself.
 *   <li>An iterator and {@code removeIf} remove the very occurrence that they met, never an equal
 *       one.
 *   <li>Values that arrive together, in one {@code addAll} or as the queue is shared, are refused
 *       if 128 of them pass 32 MB.
 *   <li>A queue that a release with data format 1 or 2 stored is one object, of at most 32 MB,
 *       until you drain it into a new one. If it has changed, an iterator's {@code remove} throws
 *       where it could take an equal element for the one that it met.
 *   <li>Threads may wait on a latch, a semaphore or a queue while it is being shared. If a thread
 *       changes it at that instant, the store throws.
 *   <li>Before it is shared, a queue is a plain collection under one local lock.
 *   <li>As in the JDK, a {@code LinkedBlockingQueue}'s {@code size} and puts do not wait for a
 *       drain's target, and no call on a {@code ConcurrentLinkedQueue} or deque waits for another's
 *       {@code equals}. A put does wait if it or the drain is inside {@code heap.atomically}. A
 *       target that removes from the shared queue which is being drained gets an exception.
 * </ul>
 *
 * <h2>Time limits and interrupts</h2>
 *
 * <p>A timed call takes what is free however short its limit is, so it can run over by a round
 * trip, or by a failover. An interrupt ends a wait at once, and affects neither the locks that the
 * thread holds nor its writes.
 *
 * <p>A stripe is in an <i>outage</i> once it has been silent for 3 s, or for 10 s if two of its
 * servers answer. Then, at their limit:
 *
 * <table>
 * <tr><th>Call <th>Result
 * <tr><td>The timed forms of {@code poll}, {@code offer}, {@code tryAcquire} and a latch's
 *         {@code await}
 *     <td>Throw {@code HeapUnavailableException}, take nothing, and fail the section. Null or false
 *         always means that there was no element, room, permit or open latch
 * <tr><td>{@code tryLock}
 *     <td>Returns false
 * </table>
 *
 * <p>If the block has an addition to save first, all of them throw, and it may be {@code
 * OutcomeUnknownException}.
 *
 * <p>Those calls also throw if only another stripe holds them up, since the thread has a lock
 * there, or the object's last batch spans both. If that batch is another node's, they first wait 6
 * s. Under such a lock, a call that finds nothing still says so. A {@code tryLock} waits for
 * another stripe, unless the lock's last holder is the one that needs it.
 *
 * <p>Two kinds of call wait for service instead, up to {@code oneheap.timeout}:
 *
 * <ul>
 *   <li>one that has already changed its queue or semaphore, since the change may be saved;
 *   <li>{@code wait} and {@code Condition.await}, which must take their lock back first, as in
 *       Java.
 * </ul>
 *
 * <h2>Fair locks, semaphores and queues</h2>
 *
 * <p>A fair lock, semaphore or {@code ArrayBlockingQueue} serves the threads of all nodes in one
 * order, readers too. The stripe numbers them as they ask. While a node is paused, a waiter whose
 * place is not yet saved can be passed.
 *
 * <ul>
 *   <li>A lock that nobody waits for saves nothing, but takes four round trips to come from another
 *       node. Each {@code acquire} of a semaphore takes one more than an unfair one's.
 *   <li>Each wait costs two saved batches, so a contended fair lock is far slower than an unfair
 *       one, and a full store refuses the wait. A queue's waiters go on there, in any order. Such
 *       sections never ship.
 * </ul>
 *
 * <h2>Latches, semaphores and queues</h2>
 *
 * <p>Each call runs under a lock of the object's own, so it is never stale and needs no other lock.
 *
 * <ul>
 *   <li>A call that changes something is a release: it publishes all that the thread has written.
 *       One that changes nothing, such as a {@code poll} that finds nothing, publishes nothing.
 *       Waiting writes nothing, except at a fair semaphore or queue.
 *   <li>What goes into a shared queue becomes shared. To change an object that came out, lock it.
 *   <li>{@code addAll}, {@code drainTo} and {@code removeIf} are one batch each. An iterator walks
 *       the elements as they were when it was made.
 *   <li>If an unshared queue's {@code drainTo} a shared one throws {@code OutcomeUnknownException},
 *       the elements are in neither until that is decided. They go back to the head if the batch
 *       was not saved. If the node stays away until no stripe remembers, they stay out, and the
 *       next {@code take}, {@code poll} or {@code drainTo} throws {@code UndecidedDrainException},
 *       which has them.
 *   <li>A queue is stored in chunks, so it has no limit of its own, and a put or take costs the
 *       same at any length. A {@code PriorityBlockingQueue} or {@code DelayQueue} is one object, of
 *       at most 32 MB.
 *   <li>Permits and elements belong to no node. Those that a node took before it died stay taken,
 *       unless they came from {@code heap.permits}. For work that must outlast its taker, use
 *       {@code heap.executor}.
 * </ul>
 *
 * <h2>Permits that end with their node</h2>
 *
 * <pre>{@code
 * Semaphore checkouts = heap.permits("checkout", 100);
 * checkouts.acquire();
 * try {
 *   pay(cart);
 * } finally {
 *   checkouts.release();
 * }
 * }</pre>
 *
 * <p>A permit belongs to the node that acquired it, and any thread there may release it. It
 * outlasts a failover. It comes free about half a second after its node has left or its lease has
 * expired.
 *
 * <p>A release is for the latest acquire of its thread that has had none. A task, a thread or a
 * queue's item brings along the acquires of the thread that handed it over. Any other release, as
 * in a later request, has no acquire of its own, and frees a permit if the node holds one.
 *
 * <table>
 * <tr><th>Case <th>What happens
 * <tr><td>A caller names another count
 *     <td>That becomes the count for all nodes. A node that only repeats its own last count changes
 *         nothing, so in a rolling deploy the new one stays
 * <tr><td>The count falls below what is held
 *     <td>Holders keep their permits, and {@code availablePermits} is negative meanwhile
 * <tr><td>A node's lease expires while it holds permits
 *     <td>Others may take them while its threads run on. Releasing one frees nothing, and fails the
 *         thread's section. It throws {@code PartlySavedException}, since any thread may have saved
 *         work under it. The node can acquire anew
 * <tr><td>That node holds lost permits and new ones
 *     <td>A release with no acquire of its own is for a lost one
 * <tr><td>A release of more than the node holds
 *     <td>Throws {@code IllegalStateException}, and releases none
 * <tr><td>The servers are away
 *     <td>An acquire that throws holds nothing. A release throws {@code OutcomeUnknownException}
 *         after {@code oneheap.timeout}, since the permit may have been lost. Do not release it
 *         again: that is saved once they are back
 * </table>
 *
 * <p>{@code release} first saves the thread's writes, except inside {@code heap.atomically}. If a
 * body fails, the permits that it still holds go back, and a later {@code release} of them, as in a
 * {@code finally} outside it, frees no more. One that it has handed to a worker goes back too,
 * unless that has released it. A release inside a failed body stays. The semaphore is not fair, and
 * cannot be stored: ask for it by name. Each node keeps a sleeping thread for each name, so use a
 * fixed set. To delete one that no running node has asked for, call {@code
 * heap.removeRoot("oneheap/permits/" + name)}.
 */
@NullMarked
package io.oneheap.runtime.coordination;

import org.jspecify.annotations.NullMarked;
