# Web sessions

A session store usually loads a copy of the session and writes back what `setAttribute` touched. A
cart that is changed in place is then lost, and two requests overwrite each other. Here the session
is a shared object and a request holds its lock, which removes both faults and leaves the
problems below.

## Spring's own attributes

The security context, CSRF tokens, saved requests and flash maps are not woven, and Spring changes
some of them in place.

| Option | Verdict |
|---|---|
| Weave `org.springframework` | Not tried in full. Its objects hold exceptions and extend `HashMap`, which cannot be shared |
| Register them as values | A change in place is lost with no error |
| Java serialization, compared at each save | No deserialization of anything from the wire is a rule of the project |
| Jackson with Spring Security's modules | Covers only Security, and each user's principal needs a mix-in. Not built |
| Kryo | Would need its own allow list, serializers for the JDK's closed classes, and a way to keep shared objects by reference. That is most of the copier. Not built |
| **A copy by fields, as tokens in a shared array** | Chosen |

Tokens are heap values, so there is no byte format, and a shared object inside a copy is just a
token. A node keeps the object that it unpacked, with the parts of everything in it. Looking for a
change compares those parts by identity, with no packing. Packing always unpacks once, so a copy that
another node could not read fails in the request that made it.

Spring Security's exception for a failed login refers to the attempt, with the password, and goes
into the session. The copier leaves that field out, and a test searches the server's files for it.

**What failed.** Form binding stores lists that Spring made into a form that is already shared, and
was refused. The agent now weaves the two Spring classes that make them. The first attempt wove one,
and broke the binding of every list property in Spring Boot: the shareable lists had no generic
signature. They have one now.

## Saving without giving up the lock

Leaving a lock is what saves, but the response can be committed long before the request ends.
Unlocking and locking again would let another request in halfway. So the request takes a second,
named lock that only this node knows, and saves by leaving it and taking it again. It takes that lock
together with the session's, because an inner release publishes only if the thread has written since
it took that lock. Each thread takes one from a pool: with a single one, a request that only read
would depend on others' unsaved batches.

Spring Session's commit hook fires once, counts characters as bytes, and misses `printf` and the
newer `sendRedirect` methods, so the store has its own.

The request reaches the store through an object of its own, not a thread-local. With a
thread-local, a request that sends an event to another user's stream would keep that user's lock.
Sessions that are found through the bean are read with no lock, or two logins that list each other's
sessions would deadlock.

## A login's new id

The store first used Spring Session's filter, which sends a cookie whenever the session's id differs
from the requested one. That is safe with a copy for each request. Here all requests see one session,
so an asynchronous request or an error page that began with the old id was sent the new one, in 14 of
20 logins. That undoes the defence against session fixation.

| Option | Verdict |
|---|---|
| Give each request a fixed id, under Spring Session's filter | Closes this leak. That filter still sends the cookie only at a commit that it sees, and a forward to a JSP commits unseen. It also never calls `valueUnbound` at the end of a session |
| **A filter and `HttpSession` of the store's own** | Chosen. A request can announce only an id that it made, and does so at once |

Spring Session still supplies the cookie's format, the events and the repository interfaces.

## WebSockets

Tomcat and Spring Session close a user's sockets on the node where the session ends. Other nodes kept
sending to a user who had logged out. A shared queue of endings would make every node hear of every
logout. Instead a node looks at its own copy of each session that has a socket, four times a second,
which sends nothing until that session changes. Logout and expiry then need no separate paths.

Tomcat 11 puts a listener into the session for this. It is about one node's sockets, so it stays on
that node. Trying to store it was why no socket opened with the default settings.

## Whose clock

With wall clocks, one node that was an hour ahead ended all of 20 sessions in use on another.

| Option | Verdict |
|---|---|
| The active's wall clock | One wrong clock still ends every session, and it needs a new message. Not built |
| The median of the nodes' clocks | No answer with two nodes. Not built |
| The sweeper times each session on its own monotonic clock | Requests must also judge expiry, and every restart would begin the count again. Not built |
| **One shared count, advanced by monotonic clocks** | Chosen. One node publishes it each second |

The count starts from the wall clock, so times that 54028c1 stored keep their meaning. Only wall
clocks can tell how long no node ran. Ignoring that time would revive sessions after a weekend's
shutdown, so the first node to start adds it. If that node's clock is wrong, sessions end early.

## Spring Boot 3, and no Spring Boot

| Option | Verdict |
|---|---|
| A starter for each version of Boot | Two artifacts, for a difference of three classes |
| A session manager for each container | Would also cover the container's own logins, but needs code for each container's internals, and a jar in its `lib`. Not built |
| **One jar, with a servlet filter** | Chosen. On Boot 3 it keeps Boot 4's session module out. Without Boot it still needs Spring's core jars, for the cookie and the copier |

The filter first took a list of listeners as a parameter, since the servlet API cannot list them. A
listener that was left off would have gone silent, as `@WebListener`s did under Boot. Tomcat and Jetty
both have public methods that list them, so the store asks.

Jetty commits the response at any single write of over a quarter of its buffer, so such a write saves first.

## Reads that write nothing

Recording each access would turn every request into a save. An access is recorded only when the last
record is a 32nd of the timeout old, and the deadline includes that slack.

## Expiry

| Option | Cost |
|---|---|
| Each node scans the sessions | Nodes times sessions |
| One node scans them | Every session on every pass |
| One shared queue, or one set for each minute | A hot lock at each creation, or a write at each access |
| **Pages for each time, each filled by one node, drained by one node** | One append for each session and timeout. Chosen |

Pages refer to sessions, not ids, so a change of id needs nothing and a session is never filed
before it can be reached. The price showed in the first memory test, which shortened a long timeout:
an ended session's two small objects stay until its page is drained. Its attributes go at once.

## Against Tomcat's sessions

The size of the cart makes no difference. The worst gap was a new session, which took three saves
(the page, the id, the attributes) and two grants. Now the request takes the new lock before the
first save, which needs no grant, and the id goes with the attributes.

| | A change, µs | A new session, µs | In changes |
|---|---|---|---|
| Three saves | 910-1,380 | 3,330-3,650 | 3.1 |
| Two saves | 1,270-2,070 | 3,800-4,430 | 2.5 |

The second run was on a busier machine and is slower throughout, so only the last column compares,
and roughly: it divides the means.

One save would need `atomically` around the id and the page. That releases its locks in order and
waits for the save at the first, so the page would stay locked for a whole save. Not built.

A long page costs about 0.3 ms more. Tomcat commits a writer's output anywhere up to twice the buffer
size, so the store checks for changes at each write in that range. Flushing early would remove the
checks, but would break pages that ask for a CSRF token late.
