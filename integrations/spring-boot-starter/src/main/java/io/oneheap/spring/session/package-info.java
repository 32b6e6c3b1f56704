/**
 * Web sessions, for the servlet API and as a Spring Session store. A request holds its session's
 * lock from first use, and its changes are saved before its response leaves.
 *
 * <h2>A request</h2>
 *
 * <ul>
 *   <li><b>It holds its session's lock</b> from its first use of the session, which in Spring MVC
 *       is before the controller. Requests of one session take turns, on all nodes. One that waits
 *       for 30 s is refused, so make downloads and long polls asynchronous. Beyond 32 of one
 *       session on a node, those that can be repeated wait for 2 s.
 *   <li><b>No output leaves before the changes that preceded it are saved.</b> Writes are held, up
 *       to {@code getBufferSize()}, and the container gets them after a save: when that buffer is
 *       full, at a flush, a forward or an include, and at the end. If a save fails, the request
 *       fails, even if it catches the exception. Its response is then a 500, or breaks off if it is
 *       committed. A request that throws keeps its changes, unless the exception is OneHeap's own.
 *   <li><b>Such a save keeps the thread's locks and its moment</b>, also in {@code heap.snapshot}.
 *       In a {@code synchronized} block it saves the block's writes so far, on any thread, and with
 *       or without a session. In {@code heap.atomically} nothing can be saved, so output that would
 *       leave there throws if the thread has unsaved changes. So does the request's own output in a
 *       snapshot, if a copy has an unsaved change.
 *   <li><b>In an outage it waits for {@code oneheap.timeout} once.</b> Until the servers are back,
 *       its later uses of the session throw at once, also on its error page.
 *   <li><b>One that only reads sends nothing</b>, if its node served the session last. Speed has
 *       the cost of each kind.
 *   <li><b>The lock guards only the session.</b> Objects that sessions have in common still need
 *       their own locks to be changed. One call on such an object reads one moment, and {@code
 *       heap.snapshot} works.
 * </ul>
 *
 * <h2>A busy lock</h2>
 *
 * <p>A request that waits for a lock keeps its thread. So that one popular train cannot take them
 * all, a node lets only {@code max-waiting-requests} wait for locks, or for their holders. Once it
 * has had no room for 1 s, a further request for a lock that has a tenth of that many waiters gets
 * {@code LockBusyException}. Its answer is a 503 with {@code Retry-After: 1}, and none of its
 * changes are saved. That ends when half the room is free. The exception can come from {@code
 * synchronized}, {@code lock()}, {@code heap.atomically}, an atomic or a concurrent collection,
 * always before the block has run.
 *
 * <p>The wait for a session counts too, with all sessions as one lock. But a request that finds no
 * room is refused only once its session's holder has waited for a lock for half a second, so a
 * page's parallel requests take their turns. Of a holder on another node, it goes by whether any
 * request of the site has waited so long.
 *
 * <p>While a stripe does not answer, every request waits beyond the bound. So does one that cannot
 * be repeated, and Tomcat or Jetty gets a spare thread for it, up to eight times the bound. Beyond
 * those, a new request gets the 503 as it arrives if half the bound are waiting with the same
 * method, path and query, or three quarters with that path and several queries.
 *
 * <p>So where a request calls a library before it takes a popular lock, give that lock a time
 * limit, and catch the exception. The request then goes on. If it catches the exception of a wait
 * with no limit while it holds a shared lock, such as its session's, it is refused all the same.
 *
 * <h2>Refusals</h2>
 *
 * <p>A busy lock, a session that stays in use, a nearly full heap, a change of id and a lost
 * snapshot can each refuse a request. <b>The answer is a 503 only if asking again repeats
 * nothing,</b> and otherwise a 500. A 503 drops the request's unsaved changes, and keeps the
 * cookies that its filters have set, apart from the session's. Either drops those of a block that
 * it cuts short. These cannot be repeated:
 *
 * <ul>
 *   <li>One that has saved anything, apart from beginning its session or recording an access.
 *   <li>One whose code has handed over a task, or may have set off work, under a lock or not, and
 *       before the refusal or after it. A payment call counts, and so does a query, a call through
 *       a proxy, or the session's {@code setAttribute}. A filter's {@code chain.doFilter} does not.
 *   <li>One whose servlet or controller has set a cookie, or whose filters have both set a cookie
 *       and changed shared data.
 *   <li>One that has run a servlet, a filter, a controller, an aspect or a template outside the
 *       agent's packages. If an interceptor, an argument resolver or a controller advice is outside
 *       them, that goes for every request once Spring MVC has chosen its handler.
 *   <li>One for which Spring has called a converter, a validator, a listener or a part of a login
 *       outside those packages.
 *   <li>Without Spring Boot, one that has passed a filter of yours before the starter's.
 *   <li>An asynchronous request's later dispatches, and an error page.
 * </ul>
 *
 * <p>What Spring, the container and the common libraries for logs and traces do by themselves does
 * not count.
 *
 * <h2>Other threads</h2>
 *
 * <p>An asynchronous request saves and gives up the lock when its thread returns to the container.
 * Each later dispatch takes it again. If a save fails, the response is a 500 or breaks off, without
 * waiting for {@code complete}. For the request's other threads, input and output then throw {@code
 * IOException}. Once the request has ended, the response's setters do nothing, and the request's
 * methods throw {@code IllegalStateException}.
 *
 * <table>
 * <tr><th>On any other thread <th>What happens
 * <tr><td>A call on the {@code HttpSession}
 *     <td>It locks for that call. So a request must not wait for a thread that uses its session, or
 *         for a lock which that thread holds: the thread gets {@code SessionBusyException}
 * <tr><td>Changing a shared attribute in place
 *     <td>It needs a shared lock. With none, {@code UnlockedWriteException}
 * <tr><td>Changing a copied attribute in a task of its request
 *     <td>Saved with the response, or by {@code setAttribute}. If another request changed it
 *         meanwhile, {@code ConcurrentModificationException}
 * <tr><td>The same in another thread, or once the response is complete
 *     <td>{@code UnlockedWriteException}, also for handing it to a library
 * <tr><td>Output
 *     <td>It is saved first, at each write once the request is asynchronous. While the request's
 *         own thread has unsaved changes, the output is held back until that thread saves: up to 16
 *         MiB, and then the writer waits. A task that a block has started also follows that block's
 *         writes
 * <tr><td>Output to another request's response, such as its {@code SseEmitter}
 *     <td>It follows the sending request's changes too. That request's own thread saves them first.
 *         A task's output, or a snapshot's after a change to a copy, is held back until that thread
 *         saves, and the response breaks off if it cannot
 * <tr><td>Setting another request's {@code DeferredResult}, or its {@code AsyncContext.dispatch}
 *     <td>The same. In a block that has changed something, the answer waits for that block's batch,
 *         and is a 500 if an atomic body is undone. With an unsaved change to a copy, it waits
 *         there, and in a snapshot, for the request's next save
 * <tr><td>Calling {@code complete} on a {@code CompletableFuture} that another request's controller
 *         returns, itself or through its stages
 *     <td>That answer waits until the caller's changes are saved, and is a 500 if they cannot be.
 *         So call {@code response.flushBuffer()} before you wait for that client. A page that only
 *         joins the future does not wait, nor one that returns another request's
 *         {@code supplyAsync}
 * <tr><td>Putting a value, a collection or one of your objects in an unshared queue
 *     <td>The request's own thread saves first if another request has used that queue, except in a
 *         block. Otherwise the output of a request that takes the item waits for the save, and
 *         fails with it. Giving a pool's item back does neither
 * <tr><td>A message on a WebSocket that the node has accepted
 *     <td>The same, by any API on Tomcat and Jetty, and over SockJS. A message that is held back
 *         counts as sent. The socket closes with code 1011 if the save fails. On another container
 *         that holds for a Spring handler's {@code StandardWebSocketSession}. There a send by
 *         Jakarta's API saves first. In a task it waits for the request's save, and throws after
 *         {@code lock-timeout}
 * <tr><td>{@code AsyncContext.complete}
 *     <td>It saves first. If that fails, the response is a 500, or breaks off if it is committed
 * <tr><td>{@code synchronized (WebUtils.getSessionMutex(session))}
 *     <td>It excludes the node's other such threads. There, and in {@code synchronized (session)},
 *         {@code setAttribute} throws {@code ConcurrentModificationException} if the attribute has
 *         changed since it was read
 * <tr><td>{@code sessions.withLock(id, session -> ...)}, on the {@code OneHeapSessionRepository}
 *         bean, and {@code HttpSession.getAccessor()}
 *     <td>The body runs as a request of that session does
 * <tr><td>{@code sessions.stream()}
 *     <td>Gives the live sessions, as a map's stream does. It takes no locks, and is no access
 * <tr><td>{@code sessions.count()}
 *     <td>One round trip. It includes sessions that have expired and are yet to be ended
 * </table>
 *
 * <p>A task or thread that a controller starts sees the controller's changes.
 *
 * <h2>Attributes</h2>
 *
 * <table>
 * <tr><th>The attribute <th>How it is stored <th>A change in place sends
 * <tr><td>Can be shared: your classes, and the collections and values in them
 *     <td>As it is
 *     <td>The changed fields
 * <tr><td>Cannot, and is Spring's own or a principal: the security context, saved requests, flash
 *         maps, a {@code UserDetails}, any part of the session's login
 *     <td>As a copy
 *     <td>The whole copy
 * <tr><td>Is named in {@code oneheap.session.copied-attributes}, or refers to an object of such an
 *         attribute
 *     <td>As a copy
 *     <td>The whole copy
 * <tr><td>Any other
 *     <td>{@code setAttribute} throws {@code UnshareableException}, naming the part and the remedy
 *     <td>
 * </table>
 *
 * <p>All that you store in a shared attribute must be shareable too, and is shared from then on.
 * That includes the collections that form binding makes, and the lists and maps of JSON parsers.
 * All that a session-scoped bean refers to is stored with it, so pass services to its methods and
 * do not inject them.
 *
 * <p>A node with web sessions also shares these:
 *
 * <table>
 * <tr><th>Part <th>How
 * <tr><td>{@code StringBuilder}
 *     <td>As an object. Each change copies and sends its whole text, so keep a long log in a list.
 *         A store that shares new ones pauses the JVM for a safepoint
 * <tr><td>An enum or another object that cannot change, of a class that may be copied:
 *         {@code HttpStatus}, an authority, a CSRF token, a {@code Charset}
 *     <td>As a value, which only nodes with web sessions can read. Only an enum can be a
 *         {@code ConcurrentHashMap}'s key
 * </table>
 *
 * <table>
 * <tr><th>If an attribute is refused for <th>Do this
 * <tr><td>A list that another library made, such as a query's result
 *     <td>Store {@code new ArrayList<>(list)}
 * <tr><td>Data in a transient field
 *     <td>List the field as {@code shared} or {@code local}
 * <tr><td>A subclass of a JDK collection
 *     <td>Keep the collection in a field
 * <tr><td>A framework's object that can change, such as JSF's view state
 *     <td>Name it in {@code oneheap.session.copied-attributes}, and its package in
 *         {@code copied-packages}
 * </table>
 *
 * <h2>The end of a session</h2>
 *
 * <p>{@code invalidate} and {@code changeSessionId} take effect on every node at once. Only the
 * request that changes an id is told the new one. A request that is still under way with the old id
 * has no session from then on. If it asks for a new one it is refused, since that cookie would undo
 * the login. Its {@code HttpSession} throws {@code IllegalStateException}, as does a session that
 * {@code findById} gave for the old id, and {@code deleteById} with that id deletes nothing. A
 * session from {@code sessionCreated}, {@code stream} or {@code findByPrincipalName} follows the
 * change. An attribute's object that the program already has stays the session's, as in one JVM.
 *
 * <p>Only a login's answer tells the visitor the new id. So a first login by a form, OAuth 2 or the
 * like saves its change of id, or its {@code migrateSession}, with its first batch, which is
 * usually its last act. If its node dies before that, the old id still has the session, with
 * nothing of the login in it. Until that request ends, the session's other requests and {@code
 * deleteById} wait for it. So does a look-up of that session, for a few seconds at most, unless
 * another such login makes it. A node that is stopping answers the requests that have changed an
 * id, and refuses further changes, also with {@code server.shutdown=immediate}.
 *
 * <p>If the answer to a first login is lost, the old id has no session. But the visitor gets the
 * cart back by logging in again as the same user. That ends with the first request that has the new
 * id, and with any {@code withLock} or change of an attribute by other code:
 *
 * <ul>
 *   <li>The old session's attributes move to the new one, and no listener hears of that. Spring
 *       Security's own stay behind. So do those that the lost login added or replaced, or that lead
 *       to an object which it changed, since they may stand for a second factor.
 *   <li>If both sessions have an attribute, the new one's stays, unless it is empty and the old
 *       one's is not. Empty means that it has no collection or map with entries, as itself or in a
 *       field.
 *   <li>The old session then ends with what is left, and {@code maximumSessions} does not count it.
 *   <li>Both logins must have the same name, authorities and issuer, and the same classes of login
 *       and principal. A principal with an {@code equals} of your own must be equal too. Without
 *       Spring Security, a user is known by the attribute {@code PRINCIPAL_NAME_INDEX_NAME} alone.
 *   <li>A session is lost with the answer to any other change of id.
 *   <li>This needs level 3.
 * </ul>
 *
 * <p>{@code invalidate} and {@code deleteById} wait 250 ms at most for a request that has the
 * session. That request then finds it invalid, as in a container. Its listeners hear of the end
 * within 2 s of that request's, on the node that removes expired sessions.
 *
 * <p>When a logged-in user's session ends, by logout or expiry, its WebSockets close on every node
 * with code 1008. Nodes look every 250 ms. This covers the sockets of Spring's handlers, STOMP and
 * SockJS included, and all that Tomcat would close.
 *
 * <p>Each request that has the cookie is an access, at its end too. One is recorded only if the
 * last record is older than a 32nd of the timeout, or a minute if that is less. A request that
 * saves anyway records it after half of that. A session may live that much longer than its timeout,
 * and no shorter, unless its request waits on a node that is paused or cut off (the known issue
 * {@code stalled-request-loses-session}). {@code getLastAccessedTime} is as coarse.
 *
 * <p>Sessions expire by one clock in the heap, which nodes advance with their monotonic clocks. It
 * costs one small save a second, and adds 0.2 s to each deadline. The first node to start after
 * none ran adds the time in between, as the stripe has counted it by its machines' monotonic
 * clocks. That count outlasts failovers, restarts, and reboots of one or two machines at a time. It
 * has the time for which the active's machine was suspended, unless a hypervisor hides that from
 * Linux.
 *
 * <p>Only if every machine with a running server has rebooted together does the node go by the wall
 * clocks of the servers and nodes, then and now. So one wrong wall clock ends no session. If they
 * cannot settle it, because this node's is over 10 s from the new active's, it throws at each use
 * of a session, until that is corrected or another node has started. If only one node ran, and its
 * clock disagreed with the active's before that reboot, the server's counts, unless the other two
 * outvote it. So keep the servers' clocks right.
 *
 * <p>A request is judged by when it reached its node. So one that came in time keeps its session
 * through an outage, or a wait for a dead node's lock, and one that came late never sees it. For 3
 * s after such a stall no session expires, so that the stalled requests go first. A late one waits
 * for that. One node at a time removes expired sessions, within another 32nd of the timeout and 2
 * s, and the others do nothing. A session that ends early frees its attributes then, and its last
 * two small objects at its original time.
 *
 * <p>The repository is a {@code FindByIndexNameSessionRepository}, as the Actuator's {@code
 * sessions} endpoint needs. It lists a session under its login's {@code getName()}, and follows a
 * change of that name. If other code than the session's own renames a shared principal, it follows
 * at the session's next request. Spring Security's {@code maximumSessions} holds across nodes,
 * through a {@code SpringSessionBackedSessionRegistry} that the starter supplies, whose {@code
 * getAllPrincipals} throws. It counts the sessions that have the principal's name, or an equal
 * principal. One user's logins take turns, and one that expires an older session does not wait for
 * that session's requests. An application that limits sessions with a {@code SessionRegistryImpl}
 * does not start.
 *
 * <h2>Listeners</h2>
 *
 * <p>Each event is heard on <b>one</b> node: the one that makes the change, or removes the expired
 * session.
 *
 * <table>
 * <tr><th>Listener <th>Hears
 * <tr><td>A Spring listener
 *     <td>{@code SessionCreatedEvent}, {@code SessionDeletedEvent} and {@code SessionExpiredEvent}
 * <tr><td>{@code HttpSessionListener}, {@code HttpSessionAttributeListener},
 *         {@code HttpSessionIdListener}
 *     <td>The same as with the container's sessions. Those that Tomcat or Jetty knows are found,
 *         however they were registered. Elsewhere, only {@code HttpSessionListener} beans are
 * <tr><td>An attribute that is an {@code HttpSessionBindingListener}
 *     <td>{@code valueBound}, and {@code valueUnbound} at its removal, a logout or expiry
 * <tr><td>A session-scoped bean
 *     <td>Its destroy method
 * </table>
 *
 * <p>Whatever a listener throws is logged. At the end of a session, listeners run under its lock,
 * before it is removed. If the node dies in between, another tells them again when the session
 * expires. A listener that blocks holds up only its own session. If that has expired, the node logs
 * the listener's stack after 10 s. With 1,000 blocked, it leaves expiry to other nodes until one
 * returns.
 *
 * <h2>In an atomic body</h2>
 *
 * <p>What a body of {@code heap.atomically} or an executor's task does to a session is undone if it
 * throws. The browser gets a cookie only from a body that has returned.
 *
 * <table>
 * <tr><th>The body <th>Listeners hear of it <th>If the body then throws
 * <tr><td>Begins a session, or changes its id or an attribute
 *     <td>At once
 *     <td>They hear the opposite, such as {@code sessionDestroyed} or {@code valueUnbound}. The
 *         heap drops what they wrote both times
 * <tr><td>Ends a session
 *     <td>As the outermost body returns. Their writes join its batch
 *     <td>They hear nothing
 * </table>
 *
 * <h2>An import</h2>
 *
 * <p>{@link OneHeapSessionRepository#importSessions} takes over the sessions of another store. Each
 * keeps its id, its time of creation, its last access and its timeout, and is listed under its
 * login. Its idle time is judged by the importing node's wall clock. Listeners hear of its end, but
 * not of its beginning or its attributes.
 *
 * <table>
 * <tr><th>If <th>Then
 * <tr><td>The id has been imported before, or a session here has it
 *     <td>It is not imported again, even if that session has ended or has another id now. So a later
 *         change in the source never arrives. The heap remembers ids until {@code forgetImports}
 * <tr><td>The source gives null for such an id, before its time is up
 *     <td>That is a logout, which ends the session here too, unless an access here is on record
 * <tr><td>The session has expired, or the source gives null
 *     <td>It counts as gone
 * <tr><td>The source throws, an attribute cannot be stored, or the session is too large
 *     <td>The whole session is left out and named in the result, and the import goes on. Mend the
 *         cause, or have the source remove or replace that attribute, and repeat
 * <tr><td>The heap is 90% full, or the stream of ids throws
 *     <td>The call throws. What it has saved stays. Visitors then get no new session either
 * <tr><td>The active fails over
 *     <td>The import goes on
 * <tr><td>Its node dies, or the heap stays away
 *     <td>Each session is whole or absent. A repeat adds those that are absent
 * <tr><td>Several imports run at once, on any nodes
 *     <td>One of them imports each id. Give each node a share of the ids to be done sooner
 * </table>
 *
 * <p>Attributes follow the rules of {@code setAttribute}. But first the import replaces the JDK's
 * collections and locks in your objects with ones that can be shared, since deserialization makes
 * the other kind. It does so in place, for each attribute by itself, and leaves transient fields
 * alone. The call saves on threads of its own, so make it under no shared lock.
 *
 * <h2>Speed</h2>
 *
 * <p>What a request waits for, besides its own work:
 *
 * <table>
 * <tr><th>Request <th>Saves <th>Other round trips
 * <tr><td>Reads, on the node that served the session last
 *     <td>None, or one if it records an access
 *     <td>None
 * <tr><td>Changes its session there
 *     <td>One more than a read, and one more for each later buffer of output or block that follows
 *         a change
 *     <td>None
 * <tr><td>Comes to another node
 *     <td>The same
 *     <td>One for the lock, which brings what has changed, and one more if the stripe must recall
 *         it
 * <tr><td>Starts a session
 *     <td>Two
 *     <td>One
 * <tr><td>Logs in
 *     <td>One, or three if the session has a user already
 *     <td>One for its two ids, and one for its user
 * <tr><td>Logs out
 *     <td>One
 *     <td>One
 * <tr><td>Is the first after a login
 *     <td>One, to note that the new id has arrived
 *     <td>As for a read
 * </table>
 *
 * <p>A lock brings the nearest 32 objects of its session, so a larger cart may need further fetches
 * on another node. {@code ./oneheap bench web} times a whole application, also on Spring Session's
 * stores and in Tomcat's memory. This times single requests of one logged-in user, a rush of
 * visitors, and the expiry of many sessions. With {@code HotTrain} for {@code Speed}, it times
 * bookings beside a busy lock:
 *
 * <pre>{@code
 * mvn verify -Dquick -pl integrations/spring-boot-starter -am -Dit.test=Speed -Dfailsafe.failIfNoSpecifiedTests=false
 * }</pre>
 */
@NullMarked
package io.oneheap.spring.session;

import org.jspecify.annotations.NullMarked;
