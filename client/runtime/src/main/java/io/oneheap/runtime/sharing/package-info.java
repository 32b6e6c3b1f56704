/**
 * Turns Java values into slot values and back. {@link Shared} is the way in. {@link Sharing} gives
 * a whole graph its handles, while other threads may be writing or locking its objects.
 *
 * <h2>Identity and constants</h2>
 *
 * <p>When {@code ==} holds for something that came from the heap, and what happens when you store a
 * static constant. A program that compares values with {@code equals}, and stores only immutable
 * constants, seldom needs this page.
 *
 * <h2>Values</h2>
 *
 * <p>An object keeps its identity: on each node, {@code ==} holds between any two references to it.
 * So does a value such as a {@code BigDecimal}, a {@code UUID}, a lambda or a registered one, which
 * is stored with an identifying <i>number</i> of about 12 bytes. A node may have several copies of
 * one {@code BigDecimal}, and has one instance of each of the others.
 *
 * <p>A string, a box, a time, an {@code Optional} or a {@code List.of} is stored only as its
 * content, so compare it with {@code equals}. Two reads of one still count as one object:
 *
 * <table>
 * <tr><th>Value <th>What a node reads
 * <tr><td>A string
 *     <td>The literal, if a loaded class of the named packages has it. Otherwise a copy that counts
 *         as the interned one, and as an equal static string
 * <tr><td>A string that the program has copied with {@code new String(text)}
 *     <td>That very string, since it gets a number. Until an upgrade from 0.2 is finished, it is
 *         stored as any other
 * <tr><td>A box, an {@code Instant}, a {@code Duration}, or a local, offset or zoned date or time
 *     <td>A copy. Equal ones that have both been in the heap count as one, and all equal ones share
 *         a monitor, as Java allows, unless code that uses the named packages made a box with
 *         {@code new}
 * <tr><td>A static final {@code new String("...")} or {@code new Long(...)}
 *     <td>That field's value, on every node that has the field. A read runs its class's initializer
 * <tr><td>Any other static final value
 *     <td>That constant
 * <tr><td>Any other with no number
 *     <td>The JDK's own instance, such as {@code BigDecimal.ZERO} or {@code BigDecimal.valueOf(5)},
 *         or else the first equal one that the node read or stored
 * </table>
 *
 * <p>A node that stores a second, equal instance of such a value reads that back until it fetches
 * the object again, and then the first.
 *
 * <h2>Copies that count as one</h2>
 *
 * <p>A node may have several copies of one string, box, time, {@code BigDecimal} or constant. They
 * count as one object wherever identity is asked for:
 *
 * <table>
 * <tr><th>Where <th>Copies of
 * <tr><td>{@code ==}, in the program, in libraries and in the {@code java.*} modules but
 *         {@code java.base}
 *     <td>All
 * <tr><td>{@code System.identityHashCode}, {@code IdentityHashMap}, serialization, any
 *         compare-and-set
 *     <td>All. A box or a time whose identity hash was taken before its store gets a number, by
 *         which reads give that very instance. It still counts as one with its equals
 * <tr><td>Monitors
 *     <td>Values
 * <tr><td>Weak, soft and phantom references
 *     <td>Strings, boxes, times and decimals. Such a referent stays alive until a search, at most
 *         once a second, finds no cached object with an equal one. Any copy of a time or a decimal
 *         keeps it alive too, but not another read of a string or a box. If a node's first such
 *         reference to a time or a decimal comes after 10,000 reads and stores of them, those to
 *         times and to the decimals stored by then are never cleared
 * </table>
 *
 * <p>A native method is passed the interned string in place of a copy. Elsewhere, native code and
 * the JDK see two objects.
 *
 * <h2>Monitors</h2>
 *
 * <p>{@code synchronized} on most values takes a shared lock, with {@code wait} and {@code notify}.
 * Its sections are not shipped.
 *
 * <table>
 * <tr><th>The value <th>Its lock is named by <th>In a snapshot it keeps out
 * <tr><td>A stored one that has a number
 *     <td>That number
 *     <td>Every node
 * <tr><td>A string, a box or a time
 *     <td>Its content, so equal ones have one lock. One that was copied with {@code new} has none,
 *         until it gets a number
 *     <td>Its own node
 * <tr><td>An enum constant
 *     <td>Its class and its name
 *     <td>Its own node
 * <tr><td>A static constant that travels as its field's name, once the node has stored or read it
 *     <td>That name
 *     <td>Its own node
 * <tr><td>Any other, such as an {@code Optional} or a {@code List.of}
 *     <td>Nothing: its monitor is each node's own
 *     <td>Its own node
 * </table>
 *
 * <p>For the middle three rows, the lock is taken at the first use of shared data, as a service's
 * is. A string, a large box or a time that has been in the heap takes it at once, unless the
 * statement calls {@code intern()}. These take only their node's monitor, and so does any block on
 * the same value inside them:
 *
 * <ul>
 *   <li>A statement that names a literal or a static field, as {@code synchronized (Status.OPEN)}
 *       does, since statics are per node.
 *   <li>A statement outside the named packages, or one that begins before the node has joined.
 *   <li>A statement inside a <code>&#64;Delegated</code> method.
 * </ul>
 *
 * <h2>Static constants</h2>
 *
 * <p>Each node has its own statics. So it matters how an object in a {@code static final} field is
 * stored, whether that is the program's or a library's.
 *
 * <table>
 * <tr><th>The object <th>When it is stored
 * <tr><td>Has only final fields, all the way down, as a record, {@code new Object()}, an empty
 *         array or Kotlin's {@code object} has. Guava's immutable collections count too
 *     <td>It travels as its field's name, so {@code ==} holds on every node. Its monitor is as an
 *         enum constant's
 * <tr><td>The same, but its class's initializer, or one that this starts, has taken a shared lock
 *         or written shared state
 *     <td>The store throws, since a reader would do that again. Move the constant to a class of its
 *         own. Naming a root and reading with no lock are fine
 * <tr><td>The same, but the node that reads it lacks the field, or has another class, other data or
 *         a lock of its own in it, at any depth
 *     <td>That node reads a copy of the stored one. A field that was added since does not count
 * <tr><td>The same, but the node that reads it has not run the field's class
 *     <td>The read runs that class's initializer, as for an enum: under the reader's write locks,
 *         but outside its snapshot if it holds no lock. If the initializer fails, the node logs
 *         that and reads the constant all the same. It throws if the initializer itself reads the
 *         stored constant before making it
 * <tr><td>The same, but another thread is running that initializer
 *     <td>The read waits until the constant is made. It throws once the initializer has been
 *         waiting for 5 s, as it would for the reader's lock
 * <tr><td>The same, but it is an instance of the class that declares it
 *     <td>As for any instance, the read initializes that class on the reader's thread, or waits for
 *         it with no limit, and fails if the initializer does. The two rows above do not apply
 * <tr><td>Can change, as an array with elements, an {@code ArrayList}, {@code Arrays.asList}, an
 *         {@code EnumSet}, a {@code Date}, a {@code TimeZone} or an exception can; or holds such an
 *         object
 *     <td>The store throws. Get it from {@code heap.root}, make it immutable, as
 *         {@code Collections.unmodifiableSet} does, or store a copy
 * <tr><td>Is a root's own value, or is listed
 *     <td>It is shared as any other object. Each other node's constant is another object
 * <tr><td>Comes straight from Kotlin's {@code setOf} or {@code mapOf}
 *     <td>It is shared as any other object, which counts as each node's own while the two are equal
 * </table>
 *
 * <p>A collection's marker for an empty cell, and a singleton with no state and a {@code
 * readResolve}, always travel by name.
 *
 * <p>List a constant in {@code META-INF/oneheap-fields.properties}, as in {@code
 * com.example.Tariff#DEFAULTS = shared}. If it has only final fields, all the way down, the stored
 * one counts as this node's own with the same data. As locks, they are two objects.
 *
 * <p>A constant that is a value, such as a box, a time, a comparator, a {@code List.of} or a
 * read-only view of immutable elements, is stored with its field's name. A node reads its own if
 * that has the same data. If its class has not run yet, or the value holds a shared object, the
 * node reads a copy. That counts as the constant, and has its monitor.
 *
 * <p>{@code ==} also takes a string from the heap for an equal one that a static initializer of the
 * named packages left in a static field, in a field of an enum constant or another instance of its
 * class, or in an array, a {@code List.of} or the like with up to 1,024 elements. Boxes in those
 * places count as having been in the heap.
 *
 * <p>A {@code BigDecimal}, {@code BigInteger}, {@code UUID} or {@code URI} has such a name if a
 * class's initializer leaves it in one of that class's static fields, or in the first 65,536
 * objects that one leads to. One that a node makes later is that node's own.
 */
@NullMarked
package io.oneheap.runtime.sharing;

import org.jspecify.annotations.NullMarked;
