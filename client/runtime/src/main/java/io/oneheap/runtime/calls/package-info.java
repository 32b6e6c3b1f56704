/**
 * Tells the node where a call or a task begins and ends, so that it knows what each may see.
 *
 * <h2>What one call sees</h2>
 *
 * <p>One call on a shared object, with all that it reads, sees one <i>moment</i>: a saved state of
 * the heap in which each batch is whole or absent. So does one rendering. Neither needs a lock or
 * an annotation, and both hold under an unrelated lock too. A lock that they take themselves can
 * show a later change, as in one JVM.
 *
 * <pre>{@code
 * class Stock {
 *   int free, sold;                            // One block changes both.
 *   int total() { return free + sold; }        // Always right.
 * }
 *
 * int total = stock.free + stock.sold;         // Two moments: a sale can fall between them.
 * }</pre>
 *
 * <p>A moment is not always the latest. To see every change saved before the call, take the lock or
 * use {@code heap.snapshot}.
 *
 * <h2>Calls</h2>
 *
 * <p>The outermost call has the moment. All that it runs on its thread reads that moment, including
 * static methods, lambdas and libraries.
 *
 * <table>
 * <tr><th>One call <th>Examples
 * <tr><td>An instance method of a shared object or record, or a default method of its interface
 *     <td>A getter, {@code equals}
 * <tr><td>A method of an inner class whose enclosing object is shared
 *     <td>An iterator's {@code next}, a report
 * <tr><td>A method of a shared collection, or of a view of one
 *     <td>{@code toString}, {@code contains}, {@code forEach}
 * <tr><td>The terminal operation of a stream over a shared collection or array
 *     <td>{@code items.stream().mapToInt(Item::price).sum()}
 * <tr><td>The same, or {@code forEach}, over a {@code List.of}, its kin or an unshared array, with
 *         something shared among the first 16 elements
 *     <td>{@code Stream.of(from, to).mapToLong(Account::balance).sum()}
 * </table>
 *
 * <p>A static method, a method of an unshared object and a {@code for} loop are not calls. Outside
 * one, they read each thing as it is then.
 *
 * <h2>What starts a new moment</h2>
 *
 * <p>A thread that waits for others expects to see what they did. So after each of these, a call's
 * next read opens a new moment.
 *
 * <table>
 * <tr><th>Where <th>What
 * <tr><td>Anywhere
 *     <td>Taking a shared lock, as a synchronized collection or a concurrent queue does
 * <tr><td>Anywhere
 *     <td>Reading a shared volatile field, atomic, {@code LongAdder}, copy-on-write list or key of
 *         a concurrent map
 * <tr><td>The application or a library
 *     <td>{@code Thread.sleep}, {@code yield}, {@code onSpinWait} and {@code join};
 *         {@code Object.wait}; any method whose name begins with {@code await}; a wait in
 *         {@code java.util.concurrent}, such as {@code take}, {@code park}, a future's {@code get}
 *         or a pool's {@code close}
 * <tr><td>The application only
 *     <td>Taking an unshared lock; reading an unshared volatile field or atomic; polling an
 *         unshared concurrent queue, a future or a thread, as with {@code poll}, {@code isDone} or
 *         {@code isAlive}
 * <tr><td>The application only
 *     <td>Reading an unshared concurrent map, set or list that the application made, if another
 *         thread that has seen later changes has written that key. In a skip list or a
 *         copy-on-write collection, any write counts
 * <tr><td>The application only
 *     <td>Each round of a loop that waits, as below
 * </table>
 *
 * <table>
 * <tr><th>A loop waits if it <th>Example
 * <tr><td>Itself reads from {@code java.io}, a socket, a channel or a {@code Scanner}
 *     <td>{@code while ((line = in.readLine()) != null)}
 * <tr><td>Changes nothing, and calls nothing but a collection's queries
 *     <td>{@code while (!done) {}}, {@code while (!results.containsKey(id)) {}}
 * <tr><td>Is in {@code run()}, or a lambda like it, and has no counter or iterator
 *     <td>{@code while (true) serve();}
 * </table>
 *
 * <p>Nothing else does: not a library's own locks, such as a logger's, nor other I/O, a hit in a
 * cache, or a wait for another thread's block. Time does not either, so a call that is held up
 * still reads one moment.
 *
 * <p>{@code free + held.sum() + sold} reads two moments if {@code held} is a {@code LongAdder}: the
 * sum has every add that has returned, as in one JVM. Use {@code heap.snapshot} to read all three
 * in one.
 *
 * <p>A call that cannot stay in its moment throws {@code HeapUnavailableException}. That takes a
 * change to something that it has read, and one of these:
 *
 * <table>
 * <tr><th>The call <th>Remedy
 * <tr><td>Reads a changed object more than 30 s after its moment opened. Waits for the servers, and
 *         a rendering's for its locks, do not count
 *     <td>Have a loop sleep, lock or read a volatile field. Put a long computation in
 *         {@code heap.snapshot}
 * <tr><td>Reads an object that was created after its moment, such as one from a static map
 *     <td>Get it before the call, or from a shared collection
 * <tr><td>Needs an old version that is lost
 *     <td>Repeat it, or use {@code heap.snapshot}
 * </table>
 *
 * <h2>Renderings</h2>
 *
 * <table>
 * <tr><th>Renderer <th>One rendering
 * <tr><td>Jackson 2 and 3
 *     <td>Each value that a mapper or writer writes, and {@code valueToTree}
 * <tr><td>Gson
 *     <td>{@code toJson} and {@code toJsonTree}, of {@code Gson} and of a {@code TypeAdapter}
 * <tr><td>Java serialization
 *     <td>{@code writeObject} and {@code writeUnshared}
 * <tr><td>A shared object, or a collection or map that inherits it from the JDK's abstract classes
 *     <td>{@code toString}
 * <tr><td>{@code Arrays}
 *     <td>{@code toString} and {@code deepToString}, from when they have a shared array's elements
 * </table>
 *
 * <p>The object at the top may be unshared, such as a response that holds several shared objects.
 * For any other renderer or template engine, use {@code heap.snapshot}.
 *
 * <p>A rendering that takes no lock reads one moment. One that does is promised only an output that
 * one JVM could print, and gives one moment where it can. No wait ends its moment, unless a task
 * that the rendering has handed over has saved by then: that counts as its own write. Its locks,
 * volatile fields, atomics and concurrent collections show every change that was saved before it
 * began. What they show of a later change depends on whether it is <i>sealed</i>: whether it has
 * run only code that cannot have told it of one.
 *
 * <table>
 * <tr><th>The rendering <th>Its lock or volatile read
 * <tr><td>Is sealed, and the locked body is known only to read
 *     <td>Shows the rendering's moment, as if it had been made then
 * <tr><td>Is sealed, but an exposed block was inside that lock when it began
 *     <td>As below, since that block may have set it off. It then runs again, if it can
 * <tr><td>Any other
 *     <td>Shows every saved change. If the lock's holders have gone past the moment, a new one
 *         starts, so the output can have old and then new values, as in one JVM
 * </table>
 *
 * <p>That is decided as the lock is taken. If a getter takes such an exposed block's lock inside
 * another lock that has changed, no moment suits both. The rendering then starts again if it can,
 * and otherwise throws {@code HeapUnavailableException} there. To get one moment in any case, use
 * {@code heap.snapshot} or hold the lock around the rendering.
 *
 * <table>
 * <tr><th>What breaks the seal <th>Examples
 * <tr><td>A call or a field that would trap a shipped section
 *     <td>A library, I/O, any logger, a wait, an unshared lock, a static field that can change
 * <tr><td>Reading a clock, or writing shared state
 *     <td>
 * <tr><td>An unshared object in the rendering that is not plain data
 *     <td>A {@code Vector}, an atomic, a library's class, a class with a volatile field. Values,
 *         arrays, the JDK's unsynchronized collections and your other classes are plain
 * <tr><td>Code beyond Jackson's and Gson's own
 *     <td>A custom serializer, Java serialization
 * <tr><td>Output to anything but a buffer in memory
 *     <td>Gson's to a socket, or Jackson's JSON past its first 1 MiB
 * <tr><td>A stripe that is away, or a call that has read before the rendering begins
 *     <td>
 * </table>
 *
 * <p>A {@code synchronized} body, or one between {@code lock()} and {@code unlock()}, is known only
 * to read if it does no more than this:
 *
 * <ul>
 *   <li>It reads shared fields and arrays, and computes with strings, numbers and times.
 *   <li>It sizes, indexes, iterates or copies to a list the collections in its fields, and reads
 *       the atomics there. A look-up by key does not count, since it runs the key's code and may
 *       reorder the map.
 *   <li>It calls methods and constructors of yours that do the same. A method that can be
 *       overridden must be called on {@code this} or on an object in a field.
 * </ul>
 *
 * <p>To be sealed, a rendering first makes a round trip to every stripe. A failover on any holds it
 * up for 10 s at most, and a stripe that is down or cut off for a lease, or 3 s if that is longer.
 * Its moment opens at its first read. It moves on only for a write that the rendering has waited
 * for. Once 1,000 renderings that begin with one type of object have taken no lock, the next go
 * without the trip and the seal, until one locks.
 *
 * <h3>Exposed blocks</h3>
 *
 * <p>A block is <i>exposed</i> from when others could know that it is inside its lock. A rendering
 * that begins after that shows the block under that lock, as in one JVM. Any other block counts as
 * coming after the rendering.
 *
 * <table>
 * <tr><th>What exposes a block <th>Examples
 * <tr><td>Code that could signal another thread
 *     <td>Output, a library such as a logger, a task, an unshared lock, atomic, {@code Vector} or
 *         concurrent collection, a write to a volatile field
 * <tr><td>Writing after it has saved a part
 *     <td>A write after an inner block, or after a shipped call
 * <tr><td>Being found inside
 *     <td>A {@code tryLock} that fails
 * <tr><td>A lock that a library takes, or that a method leaves held
 *     <td>
 * </table>
 *
 * <p>A shipped section's log lines follow its save, and expose the blocks around it. Reading a
 * clock, sleeping and writing an unshared plain field do not.
 *
 * <p>Where the order is in doubt, a block counts as exposed first:
 *
 * <table>
 * <tr><th>The block <th>Is in doubt if it was exposed
 * <tr><td>Is on another node, or saves in parts
 *     <td>Before the rendering's moment opened or moved, since that moment may have a part of it
 * <tr><td>Is on another node
 *     <td>Just after that: within two messages' delays, plus a ninth of the time until its lock was
 *         recalled. A slow recall adds a ninth of the time since its node's last prompt one, at
 *         most
 * <tr><td>Wrote nothing
 *     <td>Before the moment opened, and ended after the rendering began. On another node, it may
 *         have ended earlier by an eighth of the rendering's time, plus two messages' delays
 * <tr><td>Is not among its lock's latest eight
 *     <td>Soon after an earlier one, with which it may be merged
 * <tr><td>Is under another lock of the stripe, with the same 16-bit hash
 *     <td>Before the rendering began, and a different lock with that hash has been exposed since
 * </table>
 *
 * <h3>Running again</h3>
 *
 * <p>A sealed rendering that has had to take a new moment runs to its end, and then runs again in
 * that moment. It returns the first output that has one moment. Beside one busy lock, that is the
 * second. If further runs lose eight more moments, it returns its first output. If a stripe goes
 * away meanwhile, it can also return an output with two moments.
 *
 * <table>
 * <tr><th>To run again, it must <th>So these can
 * <tr><td>Still have all its output
 *     <td>{@code toString}; Jackson's {@code writeValueAsString}, {@code writeValueAsBytes} and
 *         {@code valueToTree}; JSON that Jackson 2 or 3 writes to a stream, as for a web response,
 *         of which the first 1 MiB is held back until the value ends or the seal breaks; Gson's
 *         methods that return a string or a tree. The library must not be in a closed module
 * <tr><td>Have changed no unshared object
 *     <td>A shared object; the JDK's collections and arrays of those; records and immutable
 *         collections of those; any other plain data, such as a page, of up to 50,000 fields and
 *         elements, if those are still as they were when it began
 * </table>
 *
 * <p>Once 1,000 renderings of one unshared class have taken no lock, the next neither hold output
 * back nor note their fields, until one locks.
 *
 * <p>Any other may show two moments there, as in one JVM. Each run queues for its locks again, so
 * beside several busy ones a rendering can take long. Both are known issues, which {@code
 * heap.snapshot} avoids.
 *
 * <h3>In a fault</h3>
 *
 * <p>A failover, a broken connection or the loss of a lock's holder loses the record of when that
 * lock's blocks were exposed. A sealed rendering that meets such a lock runs to its end, drops its
 * output and starts again, if it can. It then counts as beginning at that time. The logger {@code
 * io.oneheap.renderings} notes this at level {@code DEBUG}. One that cannot throws {@code
 * HeapUnavailableException} at its end. If only a block that wrote nothing is in doubt, the
 * rendering just takes a new moment.
 *
 * <h2>Cost</h2>
 *
 * <p>Each moment, and each unlocked read outside one, checks the lease against two clocks. That
 * costs several times more than reading a cached field, so a loop over many shared objects is much
 * faster inside a call.
 *
 * <h2>How it works</h2>
 *
 * <p>The agent puts a bracket around each instance method that could read two things. For an
 * unshared object the bracket is one test of a field. For a shared one it sets a flag of the
 * thread's, and the first read opens the moment with no message. Leaving is one store, so it works
 * on a full stack.
 *
 * <p>Shipping's guards break a rendering's {@code Seal}. As a class loads, {@code ReadOnlyProof}
 * follows each locked body through its calls, and {@code ReadOnlyBodies} checks the classes that it
 * assumed as the lock is taken. {@code RenderingLocksIT} covers both. {@code ExposureWeaver} hooks
 * the calls that expose a block, and a lock's {@code Exposures} travel with its grants and returns.
 * {@code ExposedBlocksIT} covers those. {@code RenderingBracket} keeps the arguments with which
 * {@code RepeatedRenderings} starts one again, {@code OutputMark} and {@code HeldOutput} take
 * Jackson's output back, {@code UnsharedState} finds changes, and {@code RenderingsInFaultsIT}
 * covers that.
 *
 * <p>{@code OneMomentIT} holds a reader up between two reads, saves a batch, and lets it go on. It
 * does so for each kind of call and rendering, and for each kind of wait. {@code OrderingsIT}
 * covers unshared locks, flags and maps.
 */
@NullMarked
package io.oneheap.runtime.calls;

import org.jspecify.annotations.NullMarked;
