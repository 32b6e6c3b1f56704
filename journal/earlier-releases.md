# Earlier releases

The notes of each release up to 0.1.0, with its upgrade steps. [CHANGELOG.md](../CHANGELOG.md) has what has changed since.

## 0.1.0, data format 4 (6a3c0785)

### To upgrade

- **The wire version is 4.** Stop every node and server, and start the new release on the same data. The starter needs the agent of the same release.
- **The data format is 4.** Directories and backups of formats 1 to 3 open as they are. Once this release has served from a directory,
  an older one refuses it and its backups. To be able to go back, take a backup first. Copy directories whole.
- A `ConcurrentHashMap` whose keys have a class of yours is walked once, at its first miss. Its other misses wait meanwhile.
- On several stripes, keep the servers' clocks in step. An empty stripe that no node has ever reached is refused as an emptied one is: `oneheap recover` starts it.
- Run this release once before an edit that renumbers stored anonymous or local classes.

Each of these ends a silent loss, a wrong answer or a hole, and may stop a program that ran before:

| Now | What to do |
|---|---|
| Once part of a locked block is saved, a lost lease or heap throws `PartlySavedException`, and a refusal `LaterBatchRefusedException` | Where you catch `LeaseExpiredException` or `HeapUnavailableException` around a block that takes another lock, waits, or writes a volatile field, an atomic or a concurrent collection, catch the first too, and look before you repeat |
| A transient field throws if it holds data or a lock when its object is shared, or is given data under a shared write lock. With no lock, it throws if it is derived from shared fields and is cleared or kept in step with them | List it in `META-INF/oneheap-fields.properties` as `shared` or `local`. Do so too for a `Serializable` object in a web session, which is otherwise copied |
| Under an unshared lock, a write is refused if another node has changed what the thread read there. That includes a `StampedLock`, a semaphore or a library's lock, an addition after `size`, `isEmpty`, a walk or a comparison with a limit, a function that ignores the old value, and the tasks that the thread starts there | Use one shared lock, or `merge` or `incrementAndGet` |
| OneHeap's own exception fails the block even if a future or a pool catches it, or a clause for any exception that unlocks and throws | To keep the writes, catch it from `get` or `join`, or recover in `handle` or `exceptionally` before the unlock |
| A string from the heap is `==` to the literal, to an equal static string and to others from the heap, and no longer to every equal string. In the named packages, equal boxes from the heap are `==` | Use `equals`. Store a `new String` sentinel again |
| Your native method throws if a static field of its class holds a shared object, and so does a call-back that would return one | Move the field to another class. Return a copy |
| A deeply immutable object with no `equals` in a static final field is stored by that field's name, and has no shared lock. So a `new Object()` there is the same one on every node. A mutable one is refused, also in a web session | For a token that must differ between nodes, drop `final` or use a `UUID`. Get a mutable one from `heap.root` |
| Reading such a constant runs the static initializer of the class that declares it, as for an enum | If that has effects, or needs a setting that only some nodes have, move the constant to a class of its own, and if it is stored already, list `New#FIELD = Old#FIELD` in the renames. An initializer that reads its own stored constant must make it first |
| A doubtful match of stored names throws: a field's line under its class's old name, a new class with a renamed one's name, a renamed captured variable, a renumbered anonymous class, a field's mistyped line, and in a session's copy a field that newly hides another, or an anonymous class that has moved to another method | Follow the message, which mostly gives a line for `oneheap-renames.properties` |
| A hashed or sorted collection throws if its stored keys are no longer where this node would put them, as after an edit, on another JDK, or if a key was changed in place | Iterate, and copy the entries to a new one |
| A `ConcurrentHashMap` refuses a key that an equal key could not find | Hash your own `Map.Entry` as the interface says. Have a record's accessor return its array. Give equal registered values one text |
| A Hibernate entity with unloaded fields is refused, as are a proxy and a raw clone of a shared object | Load it, or store its id |
| A shared array is refused as the target of `MemorySegment.copy`, `getDataElements` or `toArray`'s generator; `wait` and `notify` by `Method.invoke`, also on a box; and training an AOT cache | Copy through an unshared array. Call them directly. Train without the agent |
| `removeRoot` is a write: it saves the block's earlier writes, is undone with an atomic body, and throws in a snapshot or a `@Delegated` method. Until the atomic body that removed a root ends, its tasks cannot make that root, and no static initializer can name it | Move the call outside |
| A parallel stream inside `heap.atomically` runs in sequence, so all its writes are in the batch | Work out what is slow before the call |
| A task's exception that leaves a partly saved block becomes `PartlySavedException` or `LaterBatchRefusedException`. So does the failure of a block with an unfinished task | Catch those too, or catch the task's failure inside the block |
| A task is refused if its section read the object before another section's task changed the field under another lock, also on the same pool thread | Use one lock |
| The first line of a list of renames or fields is obeyed though the file begins with a byte order mark, and so is `Outer.Inner` in a list of fields. An enum's rename is refused if it has a comment, quotes or a dot for `$` or `#` | Delete the line that was ignored if data has been stored meanwhile. Correct the other |
| A server with a Java heap under 1 GB gets the serial collector. Without `-XX:MaxDirectMemorySize`, its default capacity is 3% smaller | Raise `-Xmx` if it was nearly full |
| A block that puts back an item which its thread took from that queue does not show the next taker its unsaved writes | Queue a new item |
| Servers that start from copies of running disks, taken at different moments, may be refused as older | Run `oneheap recover`, or restore a backup |
| A sublist's write throws if another node has changed an element in its range | Take the sublist again |
| A section that reads `System.nanoTime` is not shipped, and a `getDelay` that reaches it through a helper is refused | Move it out of the hot section. Use the wall clock |
| A concurrent map with entries counts as five objects against a server's Java heap. A store over the new count opens, but does not grow | Raise `capacity` or `-Xmx` |
| The plain-text console answers only to `localhost`, a literal address or its own host | Have a local proxy send one of those as `Host` |
| `rotate add-authority` always makes a new authority | If you revoked a key while an earlier replacement was unfinished, run the three steps again |
| A server does not start if its `listen` takes another server's connections in place of its own | Correct its stripe or index |
| If the node that last had a lock is silent or cannot finish a save, `tryLock()` and `isLocked()` wait as `lock` does | Use `tryLock` with a time limit, which then returns up to 10 s late |
| A session refuses a static constant with no `equals` that holds anything which could change | Use `List.of` and final fields, or get it from `heap.root` |
| A session refuses a read-only view of an `IdentityHashMap`, or of a synchronized or concurrent collection that it can neither share nor copy, and a set that cannot find its own elements | Store a copy, such as `List.copyOf` |
| `startAsync().dispatch()` finds the container's session unless the filter is mapped to `ASYNC` | In `web.xml`, add that dispatcher |
| `maximumSessions` holds across nodes | Remove your own `SessionRegistryImpl` |
| The default namespace of web sessions belongs to the first application that uses it | Give a second one a `spring.application.name` |
| A copied session attribute that lacks the class of one part throws when it is read | Keep such a class for one session timeout, or replace the attribute without reading it |
| A block that changes an outdated copy of an attribute is refused. So is a change to a copy in a task's `heap.atomically` that throws | Get the attribute again. Change it after the call, or use `withLock` |
| An attribute whose copy would behave otherwise is refused, as is a WebSocket handshake that would keep a changeable copy | Follow the message. Give `HttpSessionHandshakeInterceptor` the names to take |

### Fixed

Each has a file `journal/bugs/NAME.md`. [known-issues.md](../docs/reference/known-issues.md) lists what is left.

**Servers and tools**
- A replaced server's old process cannot vote. A server whose log files are missing or damaged does not count as a whole copy, and with no sound copy a stripe refuses service.
- `recover` on several stripes never gives out a lost id or type again, and can be run again if it was cut short. Fencing tokens rise after it and after `restore`.
- The active and its mirrors give a batch the same result while garbage is condemned. A dead node's waiter stops no stripe and fails no `wait`.
- A replaced active answers no scan, and no live object is called collected. A stripe that starts from a copy of its first directory serves no node.
- Grants, copies, small maps, snapshots, padded or large batches, and another stripe's outage no longer exhaust a server's memory. Nor do many readers of one large object.
- Garbage is collected while concurrent maps are being made, and while nodes and actives both keep failing. The elements of a cleared collection are freed.
- Stripes find each other again after one has had its directories replaced. A long frame over TLS costs no lease.
- Callers with no credentials cannot stop a server. The agent's cache deletes only its own files. Commands that root runs leave files that the server can open.
- `safe-to-stop`, `down` and `up` report what is so. A starved active does not blame its disk, and a busy one does not take its mirrors for silent.
- A stripe that starts on older directories serves no node, and no garbage is collected meanwhile. `status` fails for it. A server whose files are deleted under it stops saving and says so.
- `safe-to-stop` fails while another server's disk is full or has lost files. `recover` says when the survivor's log is damaged. `rotate` refuses a stale `authority.pem`, and keeps links and access lists.
- `backup`, `verify` and `restore` refuse a backup of a stripe that has lost its data. Large batches do not fragment a small server's heap.
- Commands start though the environment names a collector. A comment is never taken for a setting's value, and a timeout of centuries does not overflow.
- `evict` finishes an eviction that was cut short. `object` shows the entries of skip lists and enum sets. Ed25519 and RSA-PSS keys work.

**Locks, reads and outages**
- A thread sees what another thread of its JVM has seen or saved, on any number of stripes, and what a thread wrote before it signalled through a latch, a barrier, a future or a coroutine. After the application's own flag, lock or concurrent collection, it waits for the block's save.
- On several stripes, a call that sees a write also sees the unrelated ones that had returned before it began.
- In `toString`, Jackson or Gson, a lock shows every change that was saved before the rendering began, or that it has learnt of since. A concurrent map's `size` shows no part of a batch, and it and a walk show what the lock's last holder put there.
- A change under the right lock does not excuse a lost update under the wrong one, also after a restart or in a shipped call. A held lock keeps no evicted copies in memory.
- After a failover or an expiry, a thread that holds a lock sees each of its node's changes once, and on several stripes its tasks miss none. A lapsed lease never lets a rendering or a volatile read miss an earlier change.
- A thread whose lock went with its lease is told when it takes it again or asks about it. Cached reads stall once the link closes. A node that saw changes which a stripe has lost stays out.
- Slow or simultaneous check-ins end, and so do slow or refused batches over several stripes. One stripe's outage ends no wait for another's lock, and a batch that waits for it holds up nothing else. A new node waits out a failover.
- `tryLock` gets a free lock. `unpark` is not lost. Reads that take no lock in the JDK do not deadlock with a writer. Virtual threads do not hang on JDK 21, or take a node out at an overflow.
- OneHeap's own exception saves nothing and leaks no lock when it unwinds a library's `finally`, a `catch` that unlocks and throws, a synchronized wrapper, a future, a publisher or a pool's task.
- A thread that meets a block at a hand-written limiter, a growing pool or a cached future waits for its writes to be saved. Blocks that queue jobs for one worker do not fail each other.
- On several stripes, a write is not refused over a change that its thread had waited for and read.
- A task that needs a lock which a waiting atomic body keeps throws after 5 s, where it hung.
- A thread that takes a connection from a pool's queue does not see the unsaved writes of the block that put it back. A task may write its own element of an array, list or map while its parent writes another.

**Shipping and delegation**
- A holder runs no static initializer for another node's call, and no other version's code. Time under one lock neither goes back nor runs ahead.
- A shipped or delegated call gives what it gives in place, also under another lock, in a task or in a rendering.
- An atomic body that throws inside a delegated call leaves nothing behind. A downgrade inside an atomic body takes effect at its end.

**Objects and collections**
- An object has one identity hash on every node, and keeps its local fields and weak references through an eviction. Two reads of a value are one object.
  Two reads of a stored lambda or comparator are one object. An immutable constant, and a static final box, time, `Optional` or `List.of`, is `==` to its stored self on every node. Kotlin's `emptyMap()` reads back.
- A queue removes the very element that was chosen. `drainTo` never saves an element in two places, and two drains do not deadlock. An unbounded `put` ignores interrupts. A full store lets a queue be cleared.
- A concurrent map's `clear` waits, for a limited time, for a running `computeIfAbsent`. A loop or a map's entry can still be read after an atomic body has undone a change.
- A fair queue's timed `poll` takes what is there. A taker that waits for a stripe which is down holds up no other.
- Entries, sublists and a skip list's walk keep their place, and `removeIf` and `replaceAll` show their callbacks what the JDK shows. A fair lock serves a node's threads in order, readers too.
- A JDK call's writes to a shared array are kept if it throws. Checked exceptions pass through collections' wrappers and views.
- Reflection, Spring's proxies, Jackson's type ids and class-generating serializers work as without the agent. An object that is shared while it is deserialized keeps its fields.
- A write that races a sharing lands or is reported. In an outage, storing an object stalls no local monitor.
- Quartz takes back the triggers and jobs of a scheduler that has gone, also those that an earlier release stranded.

**Web sessions**
- A long poll, an asynchronous response, a forward, a background `setAttribute` or a rolling deploy no longer loses a change behind a 200. A failed save fails its request, an asynchronous one too, and leaves no session locked.
- After an asynchronous request's save fails, its threads reach no other request. Their input and output throw `IOException`, and the request ends with a 500.
- A request that catches OneHeap's exception keeps its changes, or fails. A `changeSessionId` that the request's thread undoes leaves the cookie as it was, and a dispatch does not double parameters.
- A request's changes to copied attributes are saved with each of its batches. A change in place after the response is saved too.
- An attribute that is too deep to copy is refused by name. A copied `Arrays.asList` keeps its size.
- Sessions neither end early nor come back after they expired. A failing listener or a full store does not stop expiry. One user's requests cannot take every thread.

### What the fixes cost

- Bookings are slower: see [the figures](measurements/cost-of-the-rules.md).
- Reading values from uncached objects takes more processor time, and a node's cache holds fewer objects. A node loads every key of a sorted collection at its first use.
- On several stripes a lock that moves takes one more round trip, and a stamp takes about four more bytes.
- A read of a field that another thread has signalled from inside its block waits for that block: up to a second, or 2 s after a queue, a notified monitor or a synchronizer.
- A moment that needs garbage which waits only for a dead node's grace is lost at once.
- A rendering that takes a lock makes a round trip as it opens. A concurrent map's `size` or iteration waits for one save.
- On several stripes, a node's first read of each other stripe after a batch waits for a round trip.
- A concurrent map's `clear` takes two more round trips a stripe. If the node that last cleared it dies, its loads wait for that node's lease.
- A call that began while a stripe was away throws rather than show an old value.
- A node that starts while a stripe is down starts 3 s later, or up to 10 s if that stripe's servers answer.
- `recover`, `restore` and `switchover` take up to a second longer, so that fencing tokens keep rising.
- Tasks that are started under an unshared lock ship no sections until it is left.
- A busy server forces its disk once more a second, and may need disk room for its whole capacity.
- Cached reads stall during a failover. Most stored objects take 4 to 10 bytes more.
- More library methods are woven, so a node's first start takes longer.

## Data format 3 (61f5d626)

### Added

- **A heap can span up to 64 [stripes](../docs/internals/stripes.md)**, with no change to programs. Batches, reads, shipped sections and garbage collection work across them.
- `--stripes` on `up`, `demo`, `bench`, `init` and `restore` [sets up several stripes](../docs/operating/operations.md#several-stripes). A backup is one
  instant of them all, and restores into any number. The other commands, the metrics and the console cover them all.
- **Sections on a hot lock run on the node that has it**, with no annotation: `synchronized`, `lock()` to `unlock()`,
  an atomic's updates, `merge` and `compute`. `hot-locks` says why one stays in place. See [the Javadoc](../client/agent/src/main/java/io/oneheap/agent/shipping/package-info.java).
- **More [types can be shared](../docs/guides/sharing.md#what-can-be-shared):** `Date`, `GregorianCalendar`, `TimeZone`, `Class`, map entries, exceptions, loggers,
  `Arrays.asList`, `CopyOnWriteArraySet`, `ConcurrentSkipListMap` and its set, `DelayQueue`, and
  `ConcurrentHashMap` keys with their own `equals`. Quartz's `RAMJobStore` works as it is.
- `META-INF/oneheap-fields.properties` lists a library's fields as local or shared.
- Lambdas that are `BiFunction`s or operators can be shared, and an empty `synchronized` block from ecj is no longer refused.
- A busy node's young collections take about half as long, and half again with [one JVM option](../client/node/src/main/java/io/oneheap/node/engine/cache/package-info.java).
- A node's code is compiled in under half the time, so it reaches full speed sooner.
- `./oneheap chaos --stripes N` checks a heap of several stripes, with faults between them.
- A queue may hold more than 32 MB, and its backlog slows nobody. Drain a queue from an earlier release into a new one to get this.
- `removeIf` on a `ConcurrentHashMap` saves many entries to a batch, and `heap.snapshot` fetches changed objects many at a time.
- Looking up an object on another node and locking it takes two round trips, where it took three or four.
- An active with a slow disk, processor or link, or one that loses packets to the nodes, hands its role to a healthier mirror in about 3 seconds.
- An idle node exchanges fewer and smaller frames with its servers, and a busy one [renews its lease](../client/node/src/main/java/io/oneheap/node/engine/link/package-info.java) in frames that leave anyway.
- Mirrors of a busy stripe [warm up](../server/stripe/src/main/java/io/oneheap/stripe/warmup/package-info.java) for the active's role, which shortens a failover.
- `lease.length` and `--lease` set how long a silent node keeps its locks.
- `oneheap bench` reports the nodes' pauses, and takes `--node-jdk`, `--virtual-threads` and `--survivors`.
- The Spring Boot starter also works on Spring Boot 3.5, and its `OneHeapServletFilter` gives sessions to plain Tomcat and Jetty.
- Web sessions tell attribute listeners and id listeners, and listeners from `web.xml` or `@WebListener`.

### Changed

- **Bookings on one machine peak about a fifth lower than in 54028c1**, and there cost the nodes about 30% more CPU. Their median latency is higher,
  and their p99 is lower or higher, depending on the load. Hot locks and 200 nodes are faster. See [the figures](../docs/reference/benchmarks.md#figures).
- **The wire version is 3.** Stop every node and server, and start the new release on the same data.
- **The data format is 3.** Directories and backups of formats 1 and 2 open as they are. Once this release has
  served from a directory, an older one refuses it and its backups. To be able to go back, take a backup first.
- A session attribute that was copied only because of one of the newly shareable types is now shared. Change it on the request's
  thread or in `withLock`, and store only shareable objects in it.
- Your code's `new CopyOnWriteArraySet`, `ConcurrentSkipListMap`, `ConcurrentSkipListSet` and `DelayQueue` now give subclasses,
  as `new ArrayList` does. Where the exact class matters, as in Jackson's default typing, call the constructor by reflection. Such a one cannot be shared.
- **The checkout groups its modules in folders.** Run `tools/release/build`, `examples/web-shop/run` and
  `verification/model/check` where you ran them without the first folder. Maven coordinates are the same.
- `NodeStatistics` has more components. Code that constructs one must pass them.
- **`==` holds between a string from the heap and any equal string**, in code that uses the named packages.
- **A native method throws if its receiver or an argument leads to a shared object or array.** To upgrade, pass unshared copies to a static method.
  Reflection that is reached by reflection, or by a method handle, is checked as a direct call is.
- A shared map's entry shows later puts, and a lock that was shared while held is free as soon as it is unlocked.
- **A thread that ends with a shared lock is logged**, and `oneheap evict` frees that lock for good.
- **A batch that would overwrite a change which its thread never saw is refused**, naming the field and the locks.
  Code that writes one field under different locks now gets `BatchRefusedException`: give it [one lock](../docs/guides/lost-updates.md).
  That includes a write which the other thread has made needless, one that rests on a task's read, and one under an inner lock that the other did not hold.
  So does one that rests on a read from just before its section, under an unshared lock.
- **`oneheap bench` and `oneheap demo` run plain `synchronized`.** Add `--delegated` for what they ran before.
- **`oneheap init` refuses two servers of a stripe on one host**, unless that is loopback. A cluster that has them still starts, with a warning.
- **A size needs a unit.** Write `1048576b` or `1m` where you had `1048576`.
- **A server refuses new objects before its Java heap runs out,** and warns first. `capacity` now
  [sizes the whole process](../docs/operating/server.md#memory), so remove `-Xmx` and `-XX:MaxDirectMemorySize` and set that.
  If you keep `-Xmx`, allow 64 bytes for each object, plus 512 MB.
- **Transient fields that hold state are shared**: those of a collection, and those that a class serializes by
  hand. Writing one needs a shared lock, and it must hold something shareable. Older objects read it as null or
  zero. To keep such a field per node, mark it with Error Prone's `@LazyInit`.
- **A store refuses what would not read back**: a key or a library's table that keeps a hash which differs between
  JVMs, a `URI` that no text stands for, and a registered value whose functions disagree. Enums of the named
  packages and of `java.time` now hash by name. Make anew any stored key that kept an enum's old hash.
- **A task sees the unpublished writes of the thread that handed it over**: in parallel streams, executors,
  `CompletableFuture` and started threads. If it reads them and then writes, it waits up to 2 s for that thread to publish, and
  then throws. Have such a task return its result instead. A parallel stream reads its caller's moment or
  snapshot. See [the Javadoc](../client/node/src/main/java/io/oneheap/node/engine/tasks/package-info.java).
- A worker that takes an item from an unshared queue is a task of the thread that put it there.
- A stream or `forEach` over an array or a `List.of` of shared objects reads one moment.
- **A call on a shared object reads one moment until it locks or waits.** A loop in one that polls plain fields in
  a way that [the Javadoc](../client/runtime/src/main/java/io/oneheap/runtime/calls/package-info.java) does not list throws after 30 s: have it sleep, lock or read a
  volatile field. Put a call that computes for that long in `heap.snapshot`. Hold the lock of a getter that writes around its rendering.
- **An inner release publishes only if the thread has written since it took that lock.** `notify`, `signal` and
  `wait` count as writes. A program that left an empty inner block to save early must write under it instead.
- **Only their owner can read data files, data directories and the logs of `oneheap up`.** A server makes
  its older files private when it starts. Run any tool that reads them as the server's user.

### Fixed

- Timed and interruptible calls [keep their limits in an outage](../client/runtime/src/main/java/io/oneheap/runtime/coordination/package-info.java).
- `heap.snapshot` no longer misses a saved change when its node has yet to notice a failover. Opening one now waits for one save.
- A large object on a slow link, or a batch of millions of objects, no longer hangs its node.
- A batch that a server's Java heap has no room for is refused, and no longer brings the servers down. With `-Xmx` under 1 GB,
  the limit is an eighth of that heap: raise it if you send more.
- A node that keeps crashing no longer keeps garbage from being collected.
- A node no longer hangs when virtual threads wait for a static initializer that names a root.
- A thread that leaves, during an outage, the monitor under which it shared an object no longer hangs.
- A refused batch fails only its own thread and those that took a lock behind it.
- Nodes, servers and commands try all of a name's addresses.
- `status` names the server that a restarted one waits for. A lack of file descriptors is not blamed on the disk.
- `recover` run as root leaves files that the server can read.
- A mirror no longer drops a new link with "a message came out of turn".
- A stack overflow, a lack of memory or an undeclared checked exception no longer loses later writes or leaves a class
  unwoven. The thread stays sound, or the node leaves the heap and must be restarted: see [the Javadoc](../client/runtime/src/main/java/io/oneheap/runtime/package-info.java).
- One call on a shared object or collection, and one rendering by Jackson, Gson, serialization or `toString`, never shows part
  of a batch. See [the Javadoc](../client/runtime/src/main/java/io/oneheap/runtime/calls/package-info.java).
- A node that resumes after a pause, or after its machine was suspended, serves no stale read. An unlocked read outside
  any call now takes about 50 ns.
- `heap.snapshot` works under a shared lock, and keeps its moment through a failover. For this each server uses up to
  128 MiB more direct memory, and garbage stays 5 s longer.
- Collections of Guava, Commons Collections and fastutil no longer come back empty or broken.
- A write is no longer lost inside an `equals` that a queue calls, or through `java.beans.Statement` or `Unsafe`.
- A refusal that unwinds a block saves none of its unpublished writes, and leaks no explicit lock.
- A downgrade never loses its read lock.
- The active logs and counts a section whose node died when it was partly saved.
- A login's new session id no longer reaches a request that began with the old one.
- A logged-in user's WebSockets open with the default settings, and close on every node at logout or expiry.
- A node whose wall clock is ahead no longer ends web sessions.
- Web sessions send their cookie after a forward to a JSP, call `valueUnbound` when they end, hold the
  application's own `Serializable` classes, and stay usable after a deploy removes an attribute's class.
- A reader is no longer granted a lock beside a writer that has just rejoined.
- Fencing tokens keep rising after `restore` and `recover`. They are now much larger numbers.
- A server that restarts after a failed force writes the end of its log again before it counts on it.
- A link closes when its authority is replaced by one of the same name, or whatever else its chain shows.

## Data format 2 (54028c1)

### Added

- `--http` gives a server Prometheus metrics, probes and a console, and nodes have Micrometer metrics.
  `oneheap nodes`, `roots`, `object`, `locks`, `hot-locks` and `probe` look into a running heap.
- Mutual TLS on every link, with server, application and operator roles. `oneheap init --servers` makes the
  credentials and `oneheap rotate` replaces them without a restart. `up`, `bench` and `chaos` take `--tls`.
- `oneheap backup`, `verify`, `restore`, `switchover` and `evict`, and `oneheap bench --fault switchover`.
- The Apache-2.0 licence. `release/build` makes a server archive with a systemd unit, and Maven artifacts.
- `oneheap-junit` gives an application's tests a cluster.
- One file of settings for servers, nodes and commands (`--config`, `-Doneheap.config`), with `ONEHEAP_*` overrides.
- Kotlin's collections and the primitive `Optional` classes can be shared, and `reflect.Array` can set
  a shared array's element.
- A Spring Boot starter that keeps web sessions in the heap, and an example shop: `web-shop/run`.
- `oneheap init` and `oneheap server` run a stripe on real machines.
- `@Delegated` methods run on the node that has their lock, and a node logs which plain locks would
  gain from that. `oneheap bench` and `oneheap demo` use them unless given `--plain`.
- `oneheap bench` has `roaming`, `day`, `fanout` and `spill`, lists for `--threads` and `--rate`,
  `--peer` for Hazelcast and Valkey, and `--servers` with `oneheap bench-worker` for many machines.
- `PriorityQueue`, `EnumMap`, `EnumSet`, `BitSet` and access-ordered `LinkedHashMap` can be shared.
- Shared collections take lambdas, method references and `Comparator.comparing` and its kin as comparators.
- `reversed` and the `sequenced` views work on shared linked maps and sets.

### Changed

- The agent keeps woven libraries in `~/.cache/oneheap`, so that later starts are faster. Unshared
  objects cost less once others of their class are shared.
- **Plain text off loopback is refused.** To upgrade such a cluster, make credentials as docs/operating/security.md says, or
  set `ONEHEAP_ALLOW_PLAINTEXT=true` for every server, node and command.
- An unknown `-Doneheap.*` property is refused, with a suggestion. To upgrade, correct or remove it.
- A node fetches only what has changed in an array or collection that it has cached, and is pushed
  the changes to objects that it reads steadily.
- Contended locks move sooner, and a lock that another node borrows returns by itself.
- **The wire version is 2, which does not talk to 1**, so this upgrade cannot roll. Stop every node and server, copy the
  servers' directories if you may want to go back, and start them all on this release. Stored data opens as it is.
- Garbage collection works in slices of about 0.1 ms, and only as fast as the store grows.
- `./oneheap chaos` also checks explicit locks, waits, queues, atomics and garbage. A run of a minute
  or more takes about 35 s longer.
- Without `--warm-up`, `oneheap bench` warms up until the nodes stop compiling, which can take longer.
- An array that went to a native method, or to a JDK object that may keep it unseen, cannot be shared,
  and a shared object cannot go to a native method. To upgrade, pass or share a `clone()`.
- A WAR may hold its own copy of OneHeap's API. It gets the agent's.
- A node on G1 lets go of shared garbage with concurrent cycles, in place of a full pause.
- Servers write data of format version 2, and still read version 1. An earlier release cannot read it.
- Waiting threads wake sooner, contended `updateAndGet` and write locks are faster, and so are changes in the middle of long lists.
- A node keeps rarely used objects as bytes, and a full cache admits only what is used repeatedly.
- `oneheap bench` divides `--node-cpus` among the nodes.
- A server uses less CPU for each request, and runs on huge pages where the kernel offers them.

### Fixed

- Method handles, `VarHandle`s, serializable method references, native methods, hidden classes, the boot
  class path and classes that an earlier agent loaded now follow a shared object, or throw. An array
  that a native method returned cannot be shared: share its `clone()`.
- A `Field.set` that races the sharing of its object lands or throws.
- Sharing the first atomic no longer loses a write that a virtual thread is making.
- A failed section throws a new exception each time, so try-with-resources no longer hides it.
- A batch of a million objects no longer makes the servers suspect each other.
- Virtual threads that take nested shared monitors no longer hang on JDK 21 to 23.
- Reading a volatile field of a collected object always throws `CollectedException`.
- Reflection and `Arrays.deepToString` no longer read another thread's version of a shared array.
- A stream, list or buffer of the JDK that took an array before it was shared follows it or throws.
  So do serialization and calls by reflection.
- Classes whose loader hides the agent are woven.
- A write to an array, a collection or an atomic that races its sharing is kept or reported, and a
  read of a collection that races it is right.
- Failovers less than 30 s apart no longer stop garbage collection, and an expired node's 30 s to
  rejoin no longer run out while the stripe cannot save.
- A thread whose node died while it waited no longer leaves an entry in the heap.
- `reversed()` of a shared `CopyOnWriteArrayList` is atomic across nodes, whenever it was taken.
- A `TreeMap` or `TreeSet` of enum constants throws, rather than miss a key, on a node that has reordered them.
- No key of a `ConcurrentHashMap` can collide with a wait set, a guard, a named lock or the type table.
