/**
 * Which classes can be shared, and their numbers in the heap. {@link Kinds} decides, by asking the
 * catalogs that it is given. {@link JoinedHeap} holds the node.
 *
 * <h2>Adding a field</h2>
 *
 * <p>An object that was made by a version without the field reads as follows, until the program
 * assigns it. A stored zero or null stays so.
 *
 * <table>
 * <tr><th>The field has <th>It reads
 * <tr><td>No initializer, or only a constructor's argument, as it was passed
 *     <td>Null or zero
 * <tr><td>A constant or an immutable value: {@code = 100}, {@code = Tier.GOLD}, {@code =
 *         BigDecimal.ZERO}, {@code = List.of("a")}
 *     <td>That, as the reader's version has it. Nothing is stored
 * <tr><td>A new object made of constants: {@code = new ArrayList<>()}, {@code = new Object()},
 *         {@code = new Stats()}
 *     <td>One of its own, the same on all nodes
 * <tr><td>An argument that another constructor fills in: {@code this(price, 100)}, or Kotlin's
 *         {@code val percent: Int = 100}
 *     <td>That value
 * <tr><td>A value from the time, a random number, the locale, a variable, a lambda, the object's
 *         other fields or a static that comes from any of these; one that a constructor works out,
 *         or has a helper set; constructors that disagree; an object that a constructor goes on to
 *         use
 *     <td>The read throws {@code UnshareableException}, and names the field
 * <tr><td>Any of the first four, if a constructor gives {@code this} to a library, or uses
 *         reflection on a member whose name it works out
 *     <td>The same, unless the field is final and its value is immutable
 * </table>
 *
 * <p>OneHeap cannot see what such a call sets. If you know that it leaves the field alone, add
 * {@code com.example.Cart#percent = initializer} to the file below. Giving {@code this} to your own
 * classes, to the JDK or to a logger needs no line.
 *
 * <p>To read null or zero in any of these cases, list the field in {@code
 * META-INF/oneheap-fields.properties}:
 *
 * <pre>{@code
 * com.example.Cart#created = default
 * }</pre>
 *
 * <p>The first read of a new object stores it. That needs no lock, and takes one save, for one
 * thread of the cluster at a time. A snapshot stores 256 in each save as it ends, so use one for
 * the first pass over many objects. If another thread has stored one first, and the body's result,
 * its captured variables, its thread-locals or a static of the agent's packages lead to its own, it
 * starts again. Any use of that one then throws {@code CollectedException}, as where a library has
 * kept it. Read the field again. If another thread replaces the field's first object, or one inside
 * it, during a call that then reads it, the call still sees one moment. The replaced object can be
 * read with no lock, and any other use throws the same. A block that assigns the field while
 * another thread first reads it can be refused.
 *
 * <p>Null or zero is also what these read: a field that release 0.1 has used, a transient field,
 * and a reference that had no initializer when an earlier OneHeap first met it.
 *
 * <p>A web session's copied attribute gets its new fields as it is unpacked, so it is {@code
 * getAttribute} that throws. An unknown value is null or zero instead for a record's constructor,
 * and in a class outside the agent's packages.
 *
 * <h2>Removing one field and adding another</h2>
 *
 * <p>That may be a rename, if the two have one type. So the first use of the class throws {@code
 * UnshareableException}, unless the new field has a line in either file. It does not if the last
 * node to begin using the class had already lacked the old field, or if any has had the new one. A
 * result of Spring's caches is stored with no line. On its node, the read of that field in an older
 * object then throws, and so does sharing an object of that class in any other way.
 *
 * <h2>Anonymous and local classes</h2>
 *
 * <p>The compiler numbers these, so an edit nearby can give a stored one's name to another. A named
 * class avoids all of this.
 *
 * <table>
 * <tr><th>Change <th>Result
 * <tr><td>Add, remove or move an anonymous or local class, so that a stored one gets another number
 *     <td>The node throws, and names the line to list
 * <tr><td>Edit two such classes with one method and supertype in one release
 *     <td>The same, since they may have swapped places
 * <tr><td>Rename such a class's method, or add one with its supertype to that method
 *     <td>Nothing to do if the stored class keeps its number and its code, and no other has that
 *         code. Otherwise the node throws
 * <tr><td>Read such a class that a OneHeap before 0.1 stored, if its method has another with its
 *         supertype
 *     <td>The node throws until a line says that they have kept their order
 * </table>
 */
@NullMarked
package io.oneheap.runtime.types;

import org.jspecify.annotations.NullMarked;
