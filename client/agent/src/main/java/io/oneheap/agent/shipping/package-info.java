/**
 * Prepares the named packages for shipping. Each locked section gets a <i>twin</i> that another
 * node can run, and each use of something local to a node gets a guard that stops a twin.
 *
 * <h2>Shipping hot sections</h2>
 *
 * <p>A lock that many nodes want would spend its time moving between them. So when a lock is hot,
 * its sections go to the node that has it, the <i>holder</i>. The program needs no annotation.
 *
 * <pre>{@code
 * synchronized (session) {          // runs here
 *   session.step = 3;
 *   synchronized (seatMap) {        // hot: runs on the holder
 *     session.addToCart(seatMap.take(preferred));
 *   }
 * }
 * }</pre>
 *
 * <p>The thread's unpublished writes travel with the section, so the step, the seat and the cart
 * are saved as one batch. So is a web session's changed copy. A section takes effect exactly once,
 * as a delegated call does.
 *
 * <p>A section that uses anything local to its node <i>traps</i>: the holder undoes it, and it runs
 * in place. So shipping changes speed, not results. Where its sections rarely conflict, a lock
 * needs no holder: they speculate. {@code -Doneheap.shipping=false} stops a node from offering its
 * sections.
 *
 * <h2>What is shipped</h2>
 *
 * <table>
 * <tr><th>Shape <th>Notes
 * <tr><td>A {@code synchronized} block or method in the named packages
 *     <td>Not in a constructor or an initialiser. Not a block that sets a variable which a
 *         {@code catch} or {@code finally} around it reads
 * <tr><td>{@code lock.lock(); try { … } finally { lock.unlock(); }}
 *     <td>A {@code ReentrantLock} or a write lock, with {@code lock()} before the {@code try}
 * <tr><td>A body of {@code heap.atomically}
 *     <td>A lambda, a method reference or an object of the named packages. No listed lock is a
 *         read-write lock
 * <tr><td>An atomic's {@code incrementAndGet}, {@code addAndGet}, {@code getAndSet},
 *         {@code updateAndGet} and their kin
 *     <td>The function is a lambda or a class of the named packages
 * <tr><td>A {@code ConcurrentHashMap}'s {@code merge} and {@code compute}
 *     <td>The same. So are those of {@code heap.cache}
 * </table>
 *
 * <p>A thread offers a section if the lock is not idle on its node. It does not while it is already
 * in {@code atomically}, {@code snapshot} or a rendering, holds an unshared monitor or lock, is a
 * task, or has tasks that read its writes. Nor does it if its web session has a change that needs
 * another lock: a new login, or a copy of a session whose lock it lacks. Nor does it once it has
 * saved something under an outermost read lock, and read over 40 to 128 objects there. The stripe
 * passes the offer on if the lock is hot, and otherwise treats it as a request for the lock.
 *
 * <h2>What travels</h2>
 *
 * <p>A section's inputs are the variables that it reads. Its outputs are the variables that are
 * read afterwards, its result or its exception.
 *
 * <table>
 * <tr><th>Input or output <th>How
 * <tr><td>A shared object, or one that the section has stored in a shared object
 *     <td>By reference
 * <tr><td>A value
 *     <td>Copied
 * <tr><td>An unshared record of these, or an object whose fields are all final
 *     <td>Copied. If the section stores it, later calls share it first, so the stored object is the
 *         caller's
 * <tr><td>Any other unshared object of the named packages, such as a service or a request
 *     <td>As a <i>sketch</i>: an instance that has only the fields which the section reads. Those
 *         travel by these same rules
 * <tr><td>{@code heap.executor(name)}, or the system's {@code Clock}
 *     <td>By name. The holder uses its own, and must have asked for that executor
 * <tr><td>An array, an {@code ArrayList} or an object of the named packages that the section has
 *         made
 *     <td>Copied
 * <tr><td>An exception of the JDK or the named packages, with no suppressed ones
 *     <td>Copied, with its message, causes and fields, and up to 32 frames of the section's trace
 * <tr><td>A {@code Set.of} or {@code Map.of} with several elements, anything else, or more than
 *         about 64 KB
 *     <td>The section stays in place
 * </table>
 *
 * <p>An input, a string literal, a constant or a value in one that comes back is the caller's own
 * instance, so {@code ==} holds. So is one of the JDK's, such as {@code Instant.MAX}. Sketches,
 * executors, clocks and bodies of {@code atomically} travel from level 3 on.
 *
 * <h3>Fields that are not final</h3>
 *
 * <p>A thread that writes such a field while an offer carries it <i>withdraws</i> that offer: it
 * has the stripe decline the call, and waits for that one save. So no section sees the old value
 * beside that thread's later work. This lasts until the call has its answer, even after an {@code
 * OutcomeUnknownException}, so in an outage the write waits for the stripe. That field of that
 * object is then never sent again. A write while no offer is open costs no save. Sharing an object
 * also withdraws any offer that has its sketch or copy. From level 3 on, a whole record is exempt,
 * since {@code ==} between its copy and a shared one traps.
 *
 * <h2>A body of {@code atomically}</h2>
 *
 * <p>The caller takes the listed locks in their order, and offers the body on the one that is hot.
 * The holder takes those that come later, as it takes any inner lock. A body that throws is undone
 * there, and its caller gets the exception and keeps its earlier writes. The lock stays put.
 *
 * <p>The run of a task is such a body too, if the task is a {@code Runnable} with no period. A node
 * watches the first runs of each class in place. If one takes under 20 ms of processor time, and
 * locks an object that is at most two final fields from the task, later runs are offered on that
 * object's lock. If a task names a hot lock, one run of its class goes ahead, and the others wait
 * up to 2 s for that lesson.
 *
 * <h2>Logs and meters</h2>
 *
 * <p>A section may log, print and count. Those calls are recorded, and its caller makes them once
 * the section has taken effect or thrown: once, in order, and on its own thread, so with its MDC. A
 * run that is undone makes none. On each node, the lines of one lock come in that lock's order:
 * callers print in turn, and no thread of their node enters the lock meanwhile. The same goes for
 * the locks that the section takes inside. If one of those lies on another stripe, or the heap is
 * at level 1, a section that prints runs in place. If a caller is kept from its stream for 25 ms, a
 * thread that may hold that stream passes: one inside {@code printf}, a log handler or an unshared
 * monitor.
 *
 * <p>From level 3 on, no saved section loses its lines to one failure:
 *
 * <table>
 * <tr><th>The caller <th>Who prints
 * <tr><td>Gets an {@code OutcomeUnknownException}
 *     <td>Its node, on another thread, once that learns that the section ran
 * <tr><td>Dies, or stays away for 10 s after its lease
 *     <td>The holder, after a warning. It keeps each line until the caller has confirmed it, and
 *         holds no lock for that. It calls a static logger or stream itself, and logs the calls on
 *         any other as text, under the field's name
 * </table>
 *
 * <table>
 * <tr><th>Type <th>Recorded calls
 * <tr><td>SLF4J's and Log4j 2's {@code Logger}, {@code System.Logger},
 *         {@code java.util.logging.Logger}
 *     <td>Those that log at a standard level, with no marker. SLF4J's fluent calls too
 * <tr><td>{@code PrintStream}, as {@code System.out} and {@code System.err} are
 *     <td>{@code print}, {@code println}, {@code printf}, {@code format}, {@code append},
 *         {@code flush}
 * <tr><td>Micrometer's {@code Counter}, {@code Timer} and {@code DistributionSummary}
 *     <td>{@code increment}, and {@code record} of an amount. Reading a meter traps, and so does
 *         looking one up in a registry
 * </table>
 *
 * <p>The call must be made directly on a final field, as in {@code log.info(…)}. The field is
 * static, or belongs to an unshared input that travels and is no record. A logger in a variable or
 * in a shared object traps.
 *
 * <p>The caller's levels apply, also to {@code isDebugEnabled} and its kin. Suppliers run in the
 * section if their level is on. Arguments become text there, except numbers, times and exceptions.
 *
 * <h2>What traps</h2>
 *
 * <p>The agent guards every class of the named packages. The guards apply to whatever the section
 * calls, at any depth, and only to the path that it takes.
 *
 * <table>
 * <tr><th>The section <th>Traps, unless
 * <tr><td>Uses a static field, or a field of an enum constant
 *     <td>The field is final, holds something immutable or shared, and is the same on both nodes
 * <tr><td>Reads a field of a sketch
 *     <td>The field is not volatile, no other thread changes it, and what it holds can travel
 * <tr><td>Changes, stores, clones or locks a sketch, or looks a key up by one
 *     <td>
 * <tr><td>Uses a transient field, or clones an object that has one
 *     <td>The field is shared
 * <tr><td>Uses a field that it inherits from the JDK, such as {@code modCount}
 *     <td>
 * <tr><td>Calls the JDK or a library
 *     <td>The call is on the allow-list: strings, numbers, {@code java.time}, collections, streams,
 *         atomics, {@code lock} and {@code unlock}, exceptions, {@code UUID}, and Kotlin's null
 *         checks. Or it schedules or cancels a task of {@code heap.executor}
 * <tr><td>Does I/O beyond logs and meters, draws a random number, waits, or uses a thread or a
 *         thread-local
 *     <td>
 * <tr><td>Uses an object that has native methods or inherits a library's, or a registered value
 *         from outside the named packages
 *     <td>
 * <tr><td>Locks a class or an unshared object
 *     <td>
 * <tr><td>Uses an identity hash, as through the default {@code hashCode} or {@code toString}, or
 *         formats an object that has one
 *     <td>
 * <tr><td>Iterates, copies or prints a {@code Set.of} or {@code Map.of}, or an unshared hash table
 *         whose keys have identity hashes
 *     <td>
 * <tr><td>Compares two equal values with {@code ==}, or interns a string
 *     <td>
 * <tr><td>Needs a class whose static initialiser has not ended on the holder. The caller then
 *         becomes the holder
 *     <td>
 * <tr><td>Reads {@code System.nanoTime}, which means nothing on another node
 *     <td>
 * <tr><td>Meets an {@code Error}, a {@code NullPointerException} or a {@code HeapException}, or
 *         calls a method that catches errors
 *     <td>
 * <tr><td>Takes another shared lock
 *     <td>Its caller has that, or the holder can get it in three tries
 * <tr><td>Counts or iterates a concurrent collection
 *     <td>
 * <tr><td>Reads over about 2,000 objects while its caller holds a write lock
 *     <td>
 * <tr><td>Keeps a lock, or leaves one of its caller's
 *     <td>
 * <tr><td>Is still looping or reading a clock after 200 ms
 *     <td>
 * </table>
 *
 * <p>A trap sticks, whatever the section catches. After three in a row that did not overlap, the
 * caller skips a growing number of offers for that section, up to 1,024. While over a quarter of a
 * node's sections on a lock stay in place that way, so do those that it runs inside another lock.
 *
 * <p>{@code currentTimeMillis}, {@code java.time}'s {@code now} and a system {@code Clock} read the
 * holder's clock, as the holder's own threads do.
 *
 * <p>A section runs only on a node with the same class files in the named packages, and the same
 * major Java version, default locale, charset and time zone. During a rolling deploy, a hot lock
 * therefore moves between the two versions. An upgrade of OneHeap alone does that only to the locks
 * of its caches and of its table of web sessions. Of two files for one class, the one that its
 * loader picks counts. A section that meets a generated class of the named packages traps.
 *
 * <h2>The call</h2>
 *
 * <table>
 * <tr><th>Step <th>What happens
 * <tr><td>Offer
 *     <td>The thread waits for the batches that it depends on, and publishes nothing. It sends its
 *         inputs, drafts and locks, and the ids that the section is likely to read
 * <tr><td>Hot or cold
 *     <td>A lock is hot from the second offer within 1 s that finds it on another node, until 2 s
 *         pass with none. Of the locks with under 100 offers a second, only those among the
 *         stripe's 16 busiest are hot, and those that a node is already waiting for. An offer on a
 *         cold lock is the request for it. A thread with a lock of another stripe counts on the
 *         lock's own node too, and offers there once eight threads queue
 * <tr><td>Reads
 *     <td>The call names the objects that its caller's section has read, each with a stamp. If the
 *         body writes over a later change under another lock, its run is refused. The holder then
 *         finds that call, and its caller runs the section itself
 * <tr><td>Copies
 *     <td>The stripe sends the likely objects along. The caller learns their types from what a
 *         holder has had to fetch. The holder drops them 0.1 s later, unless calls that old still
 *         wait. A body that misses a copy is undone, and runs again when that has come, so that
 *         other calls go on meanwhile. After four such tries, or 5 ms into one, it waits where it is
 * <tr><td>Run
 *     <td>The holder checks the drafts for lost updates, lays them beneath the section, and saves
 *         both in a run
 * <tr><td>Answer
 *     <td>It follows the new versions of the caller's objects, and lists what the section has read,
 *         for the check on the caller's later writes. The caller drops its drafts, so its outer
 *         release sends nothing
 * </table>
 *
 * <table>
 * <tr><th>A section that <th>Round trips <th>Saves
 * <tr><td>Writes
 *     <td>3, one of them the save
 *     <td>The caller's drafts and its own writes, as one batch
 * <tr><td>Also carries objects that are new
 *     <td>4
 *     <td>First the objects as they were shared, while nothing refers to them
 * <tr><td>Writes nothing
 *     <td>2, or 3 behind unsaved writes
 *     <td>No change. The caller keeps its drafts
 * </table>
 *
 * <p>The caller's locks count as held in the section. Until the answer is known they neither leave
 * the caller's node nor admit another thread, even after an {@code OutcomeUnknownException}.
 *
 * <p>A section never waits for another lock. If that is away or busy, the section is undone and set
 * aside for up to 150 ms, while the other calls go on. The holder keeps the section's own lock
 * meanwhile, and then runs it first, with all that lacked the same lock. If the wait is in vain,
 * one of those runs in place. The holder keeps an inner write lock until the run is saved.
 *
 * <p>An offer waits as a delegated call does. On several stripes, one call's fault, such as an
 * expired caller, can decline a large run. So there it takes four declines to run in place, with
 * random pauses of up to 0.1, 0.4 and 0.9 s, which separate the offer from that call. If a holder
 * keeps offers for 3 s, the oldest runs in place at once. So a section that takes that long runs at
 * least twice.
 *
 * <p>The lock moves to a caller that has been alone. It also leaves a holder that keeps pausing:
 * three times, each within 4 s of the last, it has answered nothing for 50 ms, or on several
 * stripes or with 100 calls open 0.5 s, while four calls waited. That node then keeps no hot lock
 * for a minute. The stripe does this to one node in 10 s at most, and to no more than a quarter of
 * the nodes.
 *
 * <p>A holder that is sent over 200 calls a second gives up one of its hot locks, but not its
 * busiest, every 2 s, as long as some caller would still be a quarter less busy with it. Neither
 * rule moves a lock to a node in its first 30 s, from one that joined over 10 s earlier.
 *
 * <h2>Finding a section that stays in place</h2>
 *
 * <p>Each such call moves the lock, and the shipped ones wait for it. When a lock comes to a node
 * 16 times within 10 s, the node logs its class, the call site and the cause, at most once in 10
 * minutes for each. {@code oneheap hot-locks} and {@code heap.statistics().hotLocks()} show the
 * sites of the last minute. One with no cause can be shipped, and another one moves its lock.
 *
 * <pre>{@code
 * INFO: The lock of a com.example.Stock at com.example.Orders.place:41 (it calls
 * java.io.Writer.write) keeps moving between nodes. It would stay put if ...
 * }</pre>
 *
 * <table>
 * <tr><th>The section <th>Remedy
 * <tr><td>Does I/O, or uses a service's own mutable state
 *     <td>Do that before or after it
 * <tr><td>Changes or stores an object that was made just before it
 *     <td>Make the object inside
 * <tr><td>Uses a Spring proxy
 *     <td>Call the bean first, and pass its result in
 * <tr><td>Runs inside {@code atomically}
 *     <td>List its lock in that call
 * </table>
 *
 * <p>If the work may as well happen on another node, and more than once, mark the method <code>
 * &#64;Delegated</code>, which has no guards.
 *
 * <h2>What a program can still notice</h2>
 *
 * <ul>
 *   <li>A class that only shipped sections have used is not yet initialised on their caller.
 *   <li>A section's log lines are written just after it. If its caller dies, they appear on the
 *       holder about 13 s later, along with those that the caller printed in its last 0.25 s. If
 *       the holder dies or leaves before then too, they are lost.
 *   <li>A log format that walks the stack for the calling method or line names one of OneHeap's.
 *       {@code java.util.logging.Logger} still names yours.
 *   <li>A task's run may wait about 7 s for a hot lock that another thread keeps, even if only
 *       earlier runs of its class took that lock.
 *   <li>A thread dump shows the section on one of the holder's {@code oneheap-delegated-N} threads.
 * </ul>
 *
 * <h2>How it works</h2>
 *
 * <table>
 * <tr><th>Package <th>Job
 * <tr><td>{@code agent.shipping}
 *     <td>{@code BlockOutliner} and {@code MethodOutliner} give each section a static <i>twin</i>,
 *         and put an offer before it. {@code Checks} and {@code AllowList} decide the guards, and
 *         {@code GuardWeaver} adds them. {@code OutletUses} finds the calls to record
 * <tr><td>{@code runtime.shipping}
 *     <td>{@code Offers} is the caller's end and {@code Serving} the holder's. {@code Parcel} packs
 *         what travels, and {@code InputParts} what cannot be copied whole. A {@code Warrant}
 *         covers fields that are not final. {@code AtomicBodies} offers a body, which the agent's
 *         {@code BodyMakers} let the holder make again. {@code Traps} has the guards, and
 *         {@code Body} their state. A {@code StandIn} takes a logger's place, and fills
 *         {@code RecordedCalls}
 * <tr><td>{@code node.engine.delegation}, {@code stripe.delegation}
 *     <td>{@code Offers} packs the caller's drafts, and {@code CarriedDrafts} lays them out again.
 *         {@code Run} undoes one call, and {@code InnerLocks} takes its locks. {@code KeptLines}
 *         waits for the callers' {@code Confirmations}. {@code CallRouter} keeps a {@code CallLine}
 *         for each lock, and asks {@code Placement} where an offer goes
 * </table>
 *
 * <p>A twin starts with shared objects, copies and sketches, and every other source of a reference
 * is guarded. So any other object that it can reach, it has made itself. Its only effects are
 * drafts and outputs, and both can be dropped.
 *
 * <p>On any thread but an executor's, a guard is one test of the current thread's class. An offer
 * on an idle lock reads two fields, and gathers no inputs.
 *
 * <table>
 * <tr><th>Test <th>Shows
 * <tr><td>{@code OutliningTest}
 *     <td>Generated sections from javac and ecj, and one from Kotlin, do the same through their
 *         twins. {@code -Dseed} gives others
 * <tr><td>{@code LibraryWeavingTest}
 *     <td>Guava, ecj, Kotlin's library and others still verify
 * <tr><td>{@code ShippingIT}
 *     <td>Textbook sections are shipped, and each guard sends one back. All give what they give on
 *         an unshared object
 * <tr><td>{@code ShippedBodiesIT}, {@code HoldRushIT}
 *     <td>So do bodies of {@code atomically} that use a service, schedule or throw. Each stays
 *         whole when the active or the holder is killed
 * <tr><td>{@code ChangedInputsIT}
 *     <td>An input that is changed or shared meanwhile misleads no section, even after a timeout or
 *         during an upgrade
 * <tr><td>{@code LoggingIT}
 *     <td>A shipped section prints what it would in place, once, on its caller and in the lock's
 *         order
 * <tr><td>{@code LostLogLineIT}
 *     <td>A caller's pause or death loses no line, and stalls no lock
 * <tr><td>{@code InitialisersIT}
 *     <td>A holder neither starts nor awaits a static initialiser
 * <tr><td>{@code ShippingScenariosTest}
 *     <td>The round trips above, the caller's locks after a timeout, and a late run
 * <tr><td>The simulator's {@code Transfers}, {@code ./oneheap chaos}
 *     <td>Nested sections keep every promise under faults. {@code ShippingSabotageTest} shows that
 *         the simulator's checks can fail
 * </table>
 */
@NullMarked
@OutOfLine
package io.oneheap.agent.shipping;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
