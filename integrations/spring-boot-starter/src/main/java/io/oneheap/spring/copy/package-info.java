/**
 * Copies of attributes that cannot be shared, such as Spring's own. Not for programs.
 *
 * <h2>Copied session attributes</h2>
 *
 * <p>Most attributes of a web session are shared objects. Spring's own, and those that you list,
 * are stored as <i>copies</i>. This page has the rules for those.
 *
 * <h2>Who may change a copy</h2>
 *
 * <p>A copy may be changed by a request that has got it, by that request's tasks until it ends, and
 * inside {@code OneHeapSessionRepository.withLock}. A request's tasks are the threads, futures and
 * tasks that it starts, and its listeners for input, output, time-outs and errors. A queue's worker
 * counts too, if the request has put a {@code Runnable} or an object of your classes in the queue,
 * or the worker calls {@code getAttribute}.
 *
 * <p>Any other thread, such as a socket's handler, a library's event loop, a listener's {@code
 * onComplete} or a task that has outlived its request, follows these rules:
 *
 * <table>
 * <tr><th>It <th>What happens
 * <tr><td>Changes the copy, even if {@code setAttribute} would follow
 *     <td>{@code UnlockedWriteException}, before the change. If its {@code synchronized} block has
 *         written to shared objects, those writes are dropped too
 * <tr><td>Reads fields, calls the reading methods of the JDK's collections and
 *         {@code StringBuilder}, or logs, prints, compares or collects the copy's parts
 *     <td>It works. A kept object does not follow what other nodes change
 * <tr><td><i>Hands over</i> a part that can change: gives it to any other code of a library or the
 *         JDK, such as Jackson or a template
 *     <td>{@code UnlockedWriteException}, since that code may change it. So give a background job
 *         the values that it needs, or have it use {@code withLock}
 * <tr><td>Reads a login, in any way
 *     <td>It works
 * <tr><td>Uses an attribute that has been removed, or whose session has ended
 *     <td>It works, as in one JVM
 * <tr><td>Gets the attribute from {@code sessions.findById}
 *     <td>The object is its own. {@code setAttribute} or {@code sessions.save} saves a change, or
 *         throws if the attribute has changed meanwhile
 * </table>
 *
 * <p>An object that was kept from an earlier request may be changed under the session's lock, while
 * it is up to date. Otherwise that throws {@code ConcurrentModificationException}, so get the
 * attribute again each time.
 *
 * <p>An object of the node's own, such as a product in a catalog, becomes a part of the copy that
 * you put it in. Other visitors' requests can then read it and hand it to libraries, but cannot
 * change it. Get such an object from {@code heap.root}.
 *
 * <p>The agent sees your own code's writes to fields and arrays, reflection, and your calls of
 * methods named like {@code add}, {@code put}, {@code remove}, {@code set}, {@code append} or
 * {@code sort}, also on a collection's views and iterators. It sees anybody's such call on a
 * collection that your code made. Known issues has what it misses.
 *
 * <p>A WebSocket's handshake is refused if its interceptors hand the socket a copy that can change,
 * as {@code HttpSessionHandshakeInterceptor} does with every attribute. Give that the names to
 * take, and use {@code withLock} in the handler. Shared attributes and Spring's own may be handed
 * over. This is checked for Spring's sockets under Spring Boot.
 *
 * <h2>When a copy is saved</h2>
 *
 * <p>The node compares the copy with what is stored, and saves a changed one whole:
 *
 * <ul>
 *   <li>at each {@code setAttribute}. On a request's own thread, that joins the request's other
 *       unsaved writes;
 *   <li>before each output, and at the end, of the request that has got it;
 *   <li>with each batch of that request and its tasks, as at the end of a {@code synchronized}
 *       block;
 *   <li>as a task's write or call returns or throws, if its request has ended meanwhile.
 * </ul>
 *
 * <p>If that fails, or would overwrite another request's change, the call throws. No two requests
 * under way get the same object of a copy.
 *
 * <p>If a body of {@code heap.atomically} throws on the request's own thread, a change of the
 * session's id is undone. The copies are put back too: on the request's own thread, in a
 * controller's {@code Callable} and in {@code AsyncContext.start}. In its other tasks, a copy that
 * has changed meanwhile fails the call and the request, unless only other threads have changed it
 * or handed it over. So does a task's refused batch. The copy's changes are then dropped, with the
 * unsaved writes of the request's own thread.
 *
 * <h2>Changes in a task's block</h2>
 *
 * <p><b>A block's change to a copy is saved with that block.</b> A block is code under a shared
 * lock, apart from those that a request holds for its session. Its batch needs the session's lock,
 * so a request must not wait for a task whose block changes both a copy and a shared object. A
 * block that neither changes a copy nor hands one over is free of these rules.
 *
 * <p>From the block's first change or hand-over until its batch, nothing else saves a change to
 * that copy:
 *
 * <table>
 * <tr><th>Meanwhile <th>What happens
 * <tr><td>A request on this node holds the session
 *     <td>The first change waits up to 2 s for it to end, and a hand-over 250 ms. The batch waits
 *         up to 2 s, and is then refused whole
 * <tr><td>A later request reads the attribute
 *     <td>It gets the saved state
 * <tr><td>Another request saves a change to it, or has done so since the object was got
 *     <td>The block is refused whole, with {@code BatchRefusedException}
 * <tr><td>Another task's block uses the copy
 *     <td>It waits for up to 2 s, and then throws before its change
 * <tr><td>The task's own request saves or ends, after the copy has changed
 *     <td>It waits up to 2 s for the block, or not at all if it holds the session. Then both are
 *         refused whole
 * <tr><td>The block fails, or its body of {@code atomically} throws
 *     <td>The copy's unsaved changes are dropped, and the request fails
 * </table>
 *
 * <p>A block that writes nothing shared has no batch, and leaves its change to the request's next
 * save. If that request has ended during a write, the write throws.
 *
 * <h2>What can be copied</h2>
 *
 * <p>A listed attribute is copied with its {@code Serializable} parts. So get an object that
 * sessions have in common from {@code heap.root}, since a part that is shared already stays that
 * object. Other parts, and those of Spring's attributes, are shared if they can be: when the
 * attribute is first set, or else at the end of the request that added them. One that cannot be
 * copied, such as a {@code PriorityQueue}, is shared by the next save, which ends its earlier
 * iterators.
 *
 * <p>Attributes that have a copied object in common are stored together, so it stays one object. If
 * you store a copy's object in a shared object, the session has that shared object from then on. A
 * stored copy stays a copy until it is replaced, whatever the settings say.
 *
 * <ul>
 *   <li>Java serialization is not used. A node rebuilds only {@code Serializable} or shareable
 *       classes of Spring, Jakarta EE, the application's own package and {@code
 *       oneheap.session.copied-packages}, and the JDK's common collections and values. It loads no
 *       other library's class that a copy names.
 *   <li>Fields match by name, so sessions outlast an upgrade that adds, removes or renames some.
 *       Reading throws if a new field hides an old one or is hidden by it, or a rename's line
 *       misses a stored field. So it does if a captured variable is renamed, or another anonymous
 *       class takes a stored one's number, which a move of the class to another method also looks
 *       like. A node keeps the fields that its class lacks, also in an object that you then share.
 *       That store throws if such a field cannot be shared. Transient fields start again whenever a
 *       node unpacks the copy.
 *   <li>An attribute whose class a deploy has removed reads as null, with a warning in the log. If
 *       the node lacks only the class of a part, reading throws, except for Spring's own attributes
 *       such as the login. Either can be replaced or removed, and nodes that still have the class
 *       can read it. So in a rolling upgrade, a node on Spring Boot 3.5 takes a login made on
 *       Spring Boot 4 for none: it lacks {@code FactorGrantedAuthority}. Keep each visitor on a new
 *       node once there.
 *   <li>A class's own public constant of text and numbers, such as {@code HttpMethod.GET}, stays
 *       that very object.
 *   <li>A copied exception loses its cause and stack trace. A failed login's password is never
 *       stored.
 * </ul>
 *
 * <p>Copying is refused, with {@code UnshareableException}, for:
 *
 * <ul>
 *   <li>a class with {@code readResolve}, or with both transient fields and serialization methods,
 *       its own or inherited;
 *   <li>an object of your class in a static final field, if something in it can change. That is so
 *       even if nothing changes it. A read-only view, a list of Spring Security's objects and its
 *       {@code User} count as fixed, but your objects in a view or such a list are judged too;
 *   <li>an entity that Hibernate has not wholly loaded;
 *   <li>a read-only view of a sublist, of a map's keys or values, or of an {@code IdentityHashMap};
 *       one of a synchronized or concurrent collection that can be neither shared nor copied; and
 *       an array together with its {@code Arrays.asList};
 *   <li>a chain of objects too deep for the thread's stack: some thousands, unless you raise {@code
 *       -Xss}. Reading one is refused too on a thread with less room, and it stays stored;
 *   <li>an object that would come back otherwise, such as a record whose constructor changes its
 *       arguments each time, or a set that cannot find its own elements.
 * </ul>
 */
@NullMarked
package io.oneheap.spring.copy;

import org.jspecify.annotations.NullMarked;
