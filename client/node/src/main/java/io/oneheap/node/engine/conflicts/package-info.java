/**
 * Finds a write that would overwrite a change which its thread never saw.
 *
 * <h2>The check on lost updates</h2>
 *
 * <p>The exact rules by which a write under the wrong lock is refused. A <i>slot</i> is one field,
 * element or entry. A change is <i>excused</i> if a thread may overwrite it.
 *
 * <h2>What conflicts</h2>
 *
 * <table>
 * <tr><th>A write to <th>Conflicts with a change to
 * <tr><td>A field or an array's element
 *     <td>That field or element
 * <tr><td>A list's element, or the value of a map's key
 *     <td>That element or entry, or the collection's size
 * <tr><td>A collection's size or order
 *     <td>Anything in that collection
 * </table>
 *
 * <p>A call counts as a write even if the other thread has left it nothing to do. Examples are
 * setting a bit that is now set, adding an element that is now there, removing one that is gone,
 * and {@code Arrays.fill}.
 *
 * <p>A section that reads over 131,072 objects is judged as if it had read all the rest at that
 * point. If the node can no longer tell what has changed since, it refuses a write to a changed
 * object and says so.
 *
 * <p>A thread that has changed a collection is refused sooner: as it next reads that, if such a
 * change has come. So is a thread that took a lock behind its batch, if it reads that collection.
 *
 * <h2>What counts as seen</h2>
 *
 * <table>
 * <tr><th>The thread has seen a change if <th>So
 * <tr><td>It was made under a write lock that the thread holds for its own write
 *     <td>A slot that is always written under one lock is not refused, also where several locks
 *         guard parts of one object. The exceptions are a thread that holds an unshared lock, and
 *         very old changes. A lock that the other thread did not hold excuses nothing
 * <tr><td>The section's first read of that object showed it
 *     <td>Data may pass from one owner to the next, through a queue or a volatile field
 * <tr><td>The thread made it, or a task read it as a draft of the thread that handed it over
 *     <td>
 * </table>
 *
 * <p>A later read in the same section does not count: the thread may still be using the first
 * value. For the same reason a section answers for what its tasks have read, and a task for what
 * its section and the section's other tasks have read. So do a section and its shipped or delegated
 * calls. A thread that holds an unshared lock makes none of those. If the section's outermost lock
 * is a read lock, an earlier change under the same lock as its own change to that object can pass
 * for its own.
 *
 * <h2>Unshared locks</h2>
 *
 * <p>An unshared lock guards one node. Two rules make up for that.
 *
 * <p><b>The node keeps its grants.</b> If a thread with an unshared lock reads under a shared one,
 * as a {@code synchronized} getter, an atomic or a concurrent collection does, other nodes' writers
 * wait. They wait until the thread writes under that lock, leaves its last unshared lock or waits
 * on something shared, and for 250 ms at most. A thread keeps its latest 64 grants.
 *
 * <p>Readers share a grant, so two nodes can still read at once. A node avoids that at an atomic
 * number's first read, and wherever it has lately seen a write follow a read. A count of a {@code
 * ConcurrentHashMap} and a read with no lock keep nothing, and a shipped section does not wait.
 *
 * <p><b>A write is checked.</b> It throws if another node has changed that field, element or key
 * since the thread last read it there. No shared lock excuses that, unless the thread reads it
 * again under the lock.
 *
 * <pre>{@code
 * synchronized void sell() {              // An unshared object: each node has its own.
 *   show.setSold(show.getSold() + 1);     // Throws if another node got in between, even if both are synchronized.
 * }
 * }</pre>
 *
 * <p>The tasks and threads that it starts meanwhile are checked too, until it lets go. Each of
 * these threads answers for its own reads, and no other's read excuses it. Where it has read
 * nothing, it answers for what its parent had read by the hand-over, and for the tasks that it has
 * waited for: at a future, a latch or an unshared queue. A thread, a fork-join task or a {@code
 * ThreadPoolExecutor} counts as waited for once it has ended. Each way holds for the last 256
 * tasks, and a task takes on at most 16 reads from threads that are not its own tasks, besides up
 * to 1,024 that found a newer value than its parent had. A wait on a flag or a semaphore passes no
 * reads on.
 *
 * <h3>What counts as one</h3>
 *
 * <table>
 * <tr><th>Unshared lock <th>Notes
 * <tr><td>A monitor or a class's lock
 *     <td>In a library, {@code synchronized} on itself counts only where that method runs a
 *         function, such as a {@code Runnable} or a {@code Supplier}
 * <tr><td>A {@code ReentrantLock}, a write lock or a {@code StampedLock}
 *     <td>Whoever makes or takes it, as with Guava's {@code Striped} and {@code Monitor}. Tomcat's
 *         locks on connections do not count
 * <tr><td>A key of an unshared {@code ConcurrentHashMap} that the application made
 *     <td>In the function of {@code compute} or {@code computeIfPresent}
 * <tr><td>One task of an executor with one thread
 *     <td>A {@code Timer}, or a {@code ThreadPoolExecutor} that cannot grow, as
 *         {@code newSingleThreadExecutor} and {@code newScheduledThreadPool(1)} make. Spring's
 *         default scheduler is one. Its tasks keep no grant that the node has found to be only
 *         read. A worker's loop begins a new task with each {@code take} or timed {@code poll} on
 *         the first queue that it waited at. Give any other endless loop a {@code Thread} of its
 *         own
 * <tr><td>A {@code Semaphore}
 *     <td>Until it has had a second permit, or a thread has released it that did not hold it. Its
 *         first permit may never come back, so that counts only within a method that also releases
 *         it
 * </table>
 *
 * <h3>What is checked under one</h3>
 *
 * <table>
 * <tr><th>This call <th>Throws if another node has
 * <tr><td>A write to a field or an element, {@code Arrays.fill}, an atomic's {@code set} or
 *         {@code getAndSet}, a map's {@code put}, {@code putAll} or {@code replace(key, value)}, a
 *         set's {@code add}, a list's {@code set} or {@code remove(int)}, a change to a
 *         {@code BitSet}'s bit, a date's setter
 *     <td>Changed what the thread last read there
 * <tr><td>An addition to a collection, or a {@code put} of a key that the thread has not read,
 *         after {@code size}, a walk over it (to the end, for a concurrent hash map), or the answer
 *         that it is empty
 *     <td>Changed its size; for a concurrent queue or hash map, made it larger
 * <tr><td>A list's {@code add}, after the answer that it lacks an element
 *     <td>Added that element
 * <tr><td>The first addition to an {@code AtomicInteger} or {@code AtomicLong} after its
 *         {@code get}, {@code updateAndGet} included, or to a {@code LongAdder} after its
 *         {@code sum}
 *     <td>Changed that number
 * </table>
 *
 * <p>A {@code get}, a {@code sum} or a collection's own {@code size} refuses no addition if its
 * method only passes it to a logger or a {@code PrintStream}. If it is only compared, as in {@code
 * size() < limit}, it refuses only if the outcome has changed. A size must be on the left for that.
 * Any other use counts, even a harmless one: a sum, a gauge, a view's size, Kotlin's {@code
 * println}, or a walk that only prints. It also counts as a new read, and so excuses the changes
 * before it. Make it after the addition.
 *
 * <p>{@code heap.atomically} counts a concurrent hash map again as its body ends, and is refused
 * then.
 *
 * <p>Any other atomic call, such as {@code merge} or {@code putIfAbsent}, is not refused over the
 * value that it replaces. Nor is a {@code getAndSet} that leaves a constant and whose result is
 * used. But {@code updateAndGet}, {@code compute} and their kin count as a {@code set} or a {@code
 * put} if their lambda never looks at the old value, and works from a variable or the call's
 * argument.
 *
 * <p>The thread's section also answers for any collection that it read just before: since its last
 * shared lock, volatile field or concurrent collection.
 *
 * <h2>Old changes</h2>
 *
 * <p>Only the last change to a slot, and the last resize of a collection, can be excused by a lock.
 * The servers know the locks of the last 50,000 or so batches, through restarts too. When a section
 * has been open for 0.1 s, its node names the objects that have changed since it read them, and the
 * servers keep the last changes to those however old they grow: for up to 32,768 objects, and some
 * 20,000 changes, on each stripe.
 *
 * <p>Past those limits, or if the node was stalled for 50,000 batches, the store decides. For each
 * object it keeps up to two locks that every change since some stamp has had, in snapshots and
 * backups too. If the writer holds one, and read the object after that stamp, the change is
 * excused. Otherwise the batch is refused, since only a known lock excuses a change.
 *
 * <p>So that far back, a right write can be refused if two locks guard different parts of its
 * object, or its batches had several locks and the store kept the wrong two. So can a write to an
 * array or a list that a batch under another lock has changed in over 32,768 runs of 32 elements.
 * Nothing is saved, and the section can be repeated.
 *
 * <p>Those are the limits of a server whose Java heap has room for about a million objects or more.
 * On a smaller one they all shrink in step, to an eighth at the least.
 *
 * <h2>How it works</h2>
 *
 * <p>The node lists the objects that each section and task reads, and remembers which slots changed
 * while any section was open. For that it keeps old versions, up to a quarter of the cache's size,
 * and past that asks the active. It checks a batch against those, and against its own unsaved
 * batches, before it sends it.
 *
 * <p>For changes that the node has not yet heard of, a batch carries the stamp of each object and a
 * CRC-32C of the slots that it relies on: about 13 bytes an object. If another node has changed the
 * object since that stamp, every server compares the checksum as it applies the batch.
 *
 * <p>A batch also names its write locks. When only an inner lock could excuse another node's
 * change, the batch says so, and the active looks up whether the change was made under that lock.
 *
 * <p>{@code WrongLockIT}, {@code UnseenChangeIT}, {@code LocalLockIT}, {@code UsedNumbersIT},
 * {@code NeedlessRefusalsIT}, {@code LentLocksIT} and {@code ShippedReadsIT} test this on real
 * nodes, and the simulator checks it as {@code NO_LOST_UPDATE}. The journal has the design's
 * options and its cost.
 */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.conflicts;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
