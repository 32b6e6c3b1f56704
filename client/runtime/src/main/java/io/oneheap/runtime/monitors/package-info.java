/**
 * {@code synchronized}, {@code wait} and {@code notify} on shared objects, and what happens to a
 * lock when an exception passes. Explicit locks build on the same {@link HeapLock}.
 *
 * <h2>Catching OneHeap's exception inside a block</h2>
 *
 * <p>A program that catches OneHeap's exception inside the block keeps its writes, and may go on,
 * unless the exception has failed the section. One that a future, a pool or a {@code
 * SubmissionPublisher} catches on that thread still counts as unwinding, so {@code
 * whenComplete((result, e) -> lock.unlock())} saves nothing. The program has caught it once {@code
 * get} or {@code join} throws it, or the function of {@code handle} or {@code exceptionally}
 * returns. A library's {@code catch} that does not throw again counts as the program's own.
 *
 * <p>So unlock in {@code finally}. A clause that catches {@code Exception} or {@code
 * RuntimeException} counts as unwinding only if it calls {@code unlock} itself and ends in its one
 * {@code throw}. One that names OneHeap's exception never does.
 *
 * <h2>Services</h2>
 *
 * <p>Each node has its own instance of a service, where one JVM has one. So the monitors of the
 * instances that have the same name count as one shared lock. The Spring starter names each
 * singleton bean of the named packages, by its bean name and its class. Name any other service
 * before threads use it:
 *
 * <pre>{@code
 * Heap.shareMonitors("box office", office);   // On each node. It takes effect once the node has joined.
 * }</pre>
 *
 * <ul>
 *   <li><b>It covers</b> {@code synchronized} on the service, in code of the named packages, with
 *       {@code wait} and {@code notify}. It also covers the locks that are in the service's fields
 *       as it is named: a plain {@code Object}, an array of those, any other array or collection,
 *       or an object of your own classes.
 *   <li><b>It does not cover</b> a {@code static synchronized} method, a lock in a static field, a
 *       {@code ReentrantLock}, or a lock that the service makes later, as in a map of locks. Those
 *       are unshared. The service's fields stay on their node too.
 *   <li><b>A thread takes the shared lock as it first uses shared data</b> in there, and keeps it
 *       to the end of the block. Until then it keeps out only its own node. So a service that
 *       guards its node's state, such as a rate limiter or a local cache, waits for no other node
 *       and for no outage.
 *   <li><b>These count as such a use:</b> any read or write of a shared object but a final field's
 *       read, a root, a shared lock or permit, and making or running a JDBC statement. In the named
 *       packages, so do a call that is given a {@code File} or a {@code Path} or opens a file, and
 *       handing work to another thread. A call to another server does not, nor does a file that a
 *       library finds by itself: use {@code heap.lock(name)} for those.
 *   <li><b>It takes it sooner if the block may go on to such a use:</b> before it takes another
 *       lock, reads a clock or calls a library, as a logger is. OneHeap reads the block's code for
 *       that, and looks for the classes, fields and parameters in which its node has met shared
 *       objects.
 *   <li><b>The code may not show a use,</b> as in a callback that the block is given. Then the node
 *       learns from the block's first. That one time, an earlier reading of the clock may be older
 *       than the last holder's. And if the wait is inside a lock that holds up another thread, it
 *       throws {@code UnshareableException} after {@code oneheap.timeout}.
 *   <li><b>All nodes then take turns,</b> at some thousands of calls a second, and wait in an
 *       outage. Locking the data, as in {@code synchronized (show)}, is faster. If the block only
 *       reads a setting, read that before it.
 *   <li><b>{@code notify} wakes</b> its own node's waiters, and those of other nodes that have used
 *       shared data in their block.
 *   <li><b>In a snapshot</b> the monitor keeps out other nodes too, but {@code notify} wakes only
 *       its own node. The snapshot still reads its one moment.
 *   <li><b>A <code>&#64;Delegated</code> method</b> that needs the shared lock runs on its caller's
 *       thread, as a plain synchronized one does. So does such a method of a stored service.
 *   <li><b>A lock has a name for each service that has it,</b> and for the first names of renamed
 *       classes and fields. A thread takes them all, so nodes with one name in common exclude each
 *       other.
 *   <li><b>A service that is stored</b> in the heap keeps its names, on each node that has named a
 *       service of its class. Its blocks then take the lock as they begin. Neither they nor the
 *       blocks around them are shipped.
 * </ul>
 *
 * <p>A request takes its web session's lock first. So a job that uses a session inside a bean's
 * monitor can deadlock with a request on any node, until the job gets {@code SessionBusyException}.
 *
 * <p>If each node must be inside a bean's monitor at once, as in a loop that uses shared data and
 * never ends, list the bean in {@code oneheap.beans.local-monitors}.
 */
@NullMarked
package io.oneheap.runtime.monitors;

import org.jspecify.annotations.NullMarked;
