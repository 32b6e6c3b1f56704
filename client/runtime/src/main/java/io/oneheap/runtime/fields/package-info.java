/**
 * The fields of woven classes: their slots, and their use by accessors, reflection, method handles
 * and copying.
 *
 * <h2>Transient fields and hashes</h2>
 *
 * <p>{@code transient} can mean "each node has its own", as for a connection, or "serialized by
 * hand", as for a library's collection. OneHeap tells the two apart by the class's code. Where it
 * cannot, it throws, and you list the field.
 *
 * <h2>Which are shared</h2>
 *
 * <p>A transient field is shared if it is part of its object's state:
 *
 * <table>
 * <tr><th>The field <th>Shared
 * <tr><td>Of a collection or a map's entry, from any library
 *     <td>Yes, unless it caches a view such as {@code keySet()}
 * <tr><td>Read by its class's {@code writeObject}, {@code writeExternal} or {@code writeReplace},
 *         or of a class that hands itself to a serialization proxy
 *     <td>Yes
 * <tr><td>An {@code int} that {@code hashCode} reads
 *     <td>Yes, unless {@code hashCode} also sets it
 * <tr><td>Marked with Error Prone's <code>&#64;LazyInit</code>
 *     <td>No
 * <tr><td>Any other
 *     <td>No. If it holds <i>data</i> or a {@code new Object()} when its object is shared, or is
 *         given data later, that throws
 * </table>
 *
 * <p>Data is a number, a string, a shared object, a shareable object with an {@code equals} of its
 * own, or an array or collection of those. So a service, a logger or a connection is none. A write
 * of data may fill a cache: a method finds the field unset, and works its value out from the
 * object. That leaves out a {@code boolean}, a constant, a collection that starts empty, and a
 * value for which the class also uses an argument, a static variable, the time or a random number.
 * Clearing a cache throws, since other nodes would keep theirs. So does writing a field of its
 * object that it is worked out from. So does filling one with an array or a collection under a
 * shared lock, or with one that its class changes along with the shared fields.
 *
 * <p>A cache may also be made from another object that can change, such as a list. Its first fill
 * then saves a digest of the value and of its sources, and waits for that. A later fill throws if
 * both differ, on another node or after an eviction, since one JVM would still have the first
 * value. So such a cache works for as long as its value stays right, or its sources stay the same.
 * Sources always count as changed if they include a clock, a concurrent collection, or over 2,000
 * values. The digest is saved a little later in a snapshot, in a block that has written, and once a
 * thread has filled 256 caches in a row. If two nodes race then, each gets its own value once. Only
 * nodes with the same classes, Java release, locale and time zone compare their values. Nothing is
 * saved or compared if the filling method uses a library, a file, a setting, a cipher or a static
 * variable, since its value may be secret.
 *
 * <p>A primitive or a {@code String} that its own class never uses may also be written, with no
 * shared lock, by one node. That node's claim is saved in the object, and the value is not. From
 * then on any other node's use of the field throws, as does its clone of the object. A restarted
 * node counts as another.
 *
 * <h2>Listing a field</h2>
 *
 * <p>To say what you mean, or to overrule the table, list the field in the resource {@code
 * META-INF/oneheap-fields.properties}, on every node. A local field stays on its node, with no
 * check. The agent has the lines for Quartz's {@code RAMJobStore} and triggers built in.
 *
 * <pre>{@code
 * org.acme.Store#listener = local
 * org.acme.Schedule#parsedHours = shared
 * }</pre>
 *
 * <h2>Hashes</h2>
 *
 * <p>A key that keeps its hash in a field, and a library's hash table, need hashes that are the
 * same in every JVM. The agent has the enums of the named packages and of {@code java.time} hash by
 * name, which slows any enum's {@code hashCode} a little. A hash that rests on another enum, a
 * {@code Class} or an object's identity is refused. A hash can also change with a release, or with
 * the JDK, as a {@code Locale}'s does. So before its first look-up in a library's table, a node
 * checks that it finds a few of the stored keys, and throws if not. The JDK's own maps and sets
 * take keys with such hashes, since each node hashes for itself.
 *
 * <h2>What an eviction keeps</h2>
 *
 * <p>A node <i>evicts</i> objects from its cache to make room. If the program no longer refers to
 * one, its next use makes a new instance. The node keeps the old one, though not its data, while a
 * root reaches the object, if:
 *
 * <ul>
 *   <li>a local field holds something other than data that a method works out when it finds the
 *       field unset, which a flag or an empty collection is not; or
 *   <li>a weak or phantom reference has been made to it, as by a {@code WeakHashMap} or a {@code
 *       Cleaner}. For an array or another object of the JDK's, only a reference with a queue
 *       counts.
 * </ul>
 *
 * <p>Each kept instance takes about 300 bytes, and what its local fields hold. As in one JVM,
 * nothing bounds that but {@code -Xmx}.
 *
 * <p>Once no root reaches the object, the JVM may collect the instance. The object can still come
 * back, from an unlinked map or from another node that has held it. Its local fields then have
 * their numbers, their strings, and the objects that something else has kept alive. If one held any
 * other object, or a weak reference or a cleaner was watching, that node throws at each read of the
 * object. Keep it linked from a root, or keep a reference to it.
 */
@NullMarked
package io.oneheap.runtime.fields;

import org.jspecify.annotations.NullMarked;
