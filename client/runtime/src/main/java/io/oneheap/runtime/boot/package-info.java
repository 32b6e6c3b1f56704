/**
 * Puts the runtime together, hands it a node, and gives programs their {@link io.oneheap.Heap}.
 *
 * <h2>{@code heap.atomically}</h2>
 *
 * <pre>{@code
 * heap.atomically(List.of(from, to), () -> {
 *   from.balance -= price;
 *   to.balance += price;
 *   receipts.put(number, new Receipt(price));
 * });
 * }</pre>
 *
 * <p>The body runs with the locks of all the listed objects, and what it writes is saved as one
 * batch. If it throws, its writes are dropped, and those that the thread made before it are kept.
 *
 * <ul>
 *   <li>List at least one shared object or lock. They are taken in the same order on every node, so
 *       they cannot deadlock with one another.
 *   <li>Any other shared write lock that the body takes, such as a concurrent map's for one key, is
 *       held until the end. So is a read lock under which it has written. Two bodies that take such
 *       locks in opposite orders can deadlock, as nested {@code synchronized} can.
 *   <li>A read of a concurrent collection, an atomic or a volatile field keeps no lock. So a plain
 *       write there throws {@code BatchRefusedException} if the value is not the one that the body
 *       or one of its tasks first read. That is a {@code put}, {@code putAll}, {@code replace(key,
 *       value)}, {@code setValue} or {@code set}, an assignment, a {@code getAndSet} whose result
 *       is unused, or a call whose lambda ignores the old value. It does not throw if the body has
 *       got the value by changing it, as by {@code remove}. After a removal whose result is unused,
 *       any store there throws. If the body takes a further shared lock and gets the value again,
 *       that read counts instead while it is inside the lock.
 *   <li>A walk of a concurrent map also counts as a read of which keys there are. In a skip list,
 *       so does a size or a search for a neighbour. A walk or a search of a copy-on-write list
 *       reads all its elements. In a cache, an entry's expiry is no change, but its eviction is.
 *   <li>A body that keeps a read lock may go on to take its write lock, and passes the writers that
 *       wait. It cannot pass another call of {@code atomically} that lists the lock or does the
 *       same, nor a writer of release 0.2.0 or older. It then throws {@code UnshareableException}
 *       after 5 s, and saves nothing. List the lock to avoid that.
 *   <li>Calls nest. The outermost one saves. If one of its locks is hot, its body is shipped to the
 *       node that has it.
 *   <li>A parallel stream runs in sequence there, so all its writes are in the batch. A task that
 *       the body hands over saves only after the body, and not if that throws. So the body cannot
 *       wait for a task that writes. One that needs a lock which the body is keeping throws {@code
 *       UnshareableException}, once the body has slept for 5 s in a wait with no time limit.
 *   <li>{@code heap.removeRoot} is part of the batch, and so is a root with which the body then
 *       replaces it. A task cannot make that root, and a static initializer cannot name it: both
 *       throw. Any other new root is saved at once, and stays if the body throws: a static field
 *       may hold it.
 *   <li>Only shared state is undone. An object that the body stored stays shared, so writing to it
 *       still needs a lock.
 * </ul>
 */
@NullMarked
package io.oneheap.runtime.boot;

import org.jspecify.annotations.NullMarked;
