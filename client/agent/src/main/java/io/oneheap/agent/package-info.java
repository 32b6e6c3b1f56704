/**
 * Rewrites a program's classes as they load, so that their fields, arrays and monitors go through
 * the runtime. Code that cannot be rewritten fails when it is used; it never runs as it was.
 *
 * <h2>What it rewrites</h2>
 *
 * <p>A shared object's state is not in its real fields, so the agent rewrites the code that uses
 * it.
 *
 * <table>
 * <tr><th>Class <th>What the agent rewrites
 * <tr><td>In the named packages
 *     <td>Fields, arrays, monitors and reflection. Its instances can be shared
 * <tr><td>Elsewhere, but names a class in those packages; or in them, but compiled for Java 6 or
 *         older
 *     <td>The same, but its instances cannot be shared
 * <tr><td>Any other library
 *     <td>Arrays, {@code ==}, identity hashes, static constants, {@code synchronized} blocks,
 *         waits, calls on locks, {@code finally} clauses, reflection and {@code System.nanoTime}
 * <tr><td>A hidden class, one that an earlier agent loaded, or one that a class loader loads while
 *         it serves the agent a class file
 *     <td>As above, but its instances cannot be shared
 * <tr><td>On the boot class path, by {@code -Xbootclasspath/a}
 *     <td>As a library. One in the named packages fails to load
 * <tr><td>Added to the boot loader by another agent, or defined by a loader of such a class
 *     <td>Only arrays, and its {@code synchronized} blocks throw for a shared object. If it is
 *         outside the boot loader and names a class in the named packages, as in the second row
 * <tr><td>The JDK, at the start
 *     <td>Class loading and hidden classes, {@code Enum.hashCode}, {@code LockSupport.unpark} from
 *         JDK 24 on, weak and phantom references, the reflection in {@code java.beans} and
 *         {@code jdk.dynalink}, and the threads, pools, futures and queues that hand over tasks
 * <tr><td>The {@code java.*} modules but {@code java.base}, as they load
 *     <td>{@code ==}
 * <tr><td>The JDK, later
 *     <td>Streams, serialization, {@code IdentityHashMap}, {@code Reference}, each compare-and-set
 *         of a reference and collections' {@code toString}, as the node joins. Then the few classes
 *         that a shared array, atomic, collection, date or exception needs, or a delegated call
 * </table>
 *
 * <p>In an application with web sessions, the first two rows also report each write that might
 * change a copied attribute, and each object that they hand to a library or the JDK. Once the node
 * has a copy, that costs a look at the object's header, and a look-up if it has an identity hash. A
 * call like {@code add} also looks up its class. A test for null follows each. A program without
 * the starter gets none of these hooks. Nor does a method that they would take past 64 KB.
 *
 * <p>If a hook finds no place in the JDK's code, the agent names that JDK and the hook. It ends the
 * JVM if that is at the start, and otherwise the call that needs the hook throws.
 *
 * <p>A library can keep and change a shared array, or lock a shared object. Gson, Jackson, {@code
 * clone} and Java serialization see shared state. A clone or a deserialized copy is not shared.
 * Reflection's lists of interfaces, fields, methods and annotations leave out the agent's own,
 * except for Byte Buddy, which redefines classes from them. Weaving does not change a class's
 * {@code serialVersionUID}. It adds that field and a {@code writeReplace} to a serializable class,
 * and the lists show them only to code that names them, as a serializer does. {@code Unsafe} throws
 * on a shared field, and so does a {@code Field}'s getter or setter that is called by reflection,
 * as by {@code java.beans.Statement}. On a shared object, {@code wait} and {@code notify} work by a
 * method handle, and throw by reflection.
 *
 * <h2>Code that cannot be woven</h2>
 *
 * <p>A method cannot be woven if it would pass 64 KB, or locks in a way that javac, ecj and Kotlin
 * do not. It throws {@code UnshareableException} when it is called. In a library, the second kind
 * throws only when it meets a shared object. Code that predates Java 7 throws on an element of a
 * shared array. If a whole class file cannot be read, the agent prints why and the class fails to
 * load.
 *
 * <h2>Native methods</h2>
 *
 * <p>Native code uses an object's real fields, and can find objects by itself. So a native method
 * of the named packages throws, unless you list it in {@code META-INF/oneheap-fields.properties} as
 * using no shared object. A class that uses JNA needs no line.
 *
 * <pre>{@code
 * com.example.Codec#compress() = local
 * com.example.Bindings#*() = local
 * }</pre>
 *
 * <p>The agent cannot guard the native methods of a hidden class, or of one that an earlier agent
 * loaded. If one needs that, the hidden class fails to load, or the JVM ends at the start: list
 * OneHeap's agent first.
 *
 * <p>A call of a native method throws if it is given a shared array or a shared instance of your
 * classes, or an array, a JDK collection or an object of yours that leads to one. Your own native
 * method also throws if a static field of its class holds one, and a method of yours throws if it
 * would return one to native code. Native code may keep what it was given, could reach from that,
 * or returned. So sharing such an object later throws: share a copy.
 */
@NullMarked
package io.oneheap.agent;

import org.jspecify.annotations.NullMarked;
