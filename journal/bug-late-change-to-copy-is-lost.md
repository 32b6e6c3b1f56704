# A change to a copy was lost once its request had ended (partly fixed)

**How it showed.** A background thread marked a copied order as paid, with or without `setAttribute`. Other nodes read it as unpaid.

**Cause.** The change was left to the request's next save, which never came.

**Fix.** `setAttribute` saves a changed object at once, through whichever view of the session it is called. For a change in place,
`LateChanges` looks at the objects that requests have left, and at those that a kept session hands out. It looks before the
session's lock is recalled, so the next request on another node sees the change, and at growing intervals, for a node that no longer has the lock.
The thread may be in mid-change, so that save copies new parts and does not share them, or the thread's next write would throw.
A later request on that node has the same object, and its save could meet the thread in a collection. That failed the request, and dropped the object
with half of the thread's work saved. Such a save now tries again, for up to 10 s.

**Test.** `CopiesIT.settingAChangedObject…`, `aSaveWaitsOut…` and `aChangeInPlaceAfterTheResponse…`.

**Cost.** For sessions with a changeable copy of the program's: a recall waits for one local look, the lock no longer goes back ahead of
its recall, and there are about 120 looks in half an idle hour.

## The barrier

Looking could not refuse a write that had already returned. So a change was still lost if another request changed the attribute too, if a long poll had taken the object over, or if the node died first.

**Fix.** The agent tells `WatchedWrites` after each write to a field or an array of the application, and after each call that changes a collection, a `StringBuilder` or a library's object.
Views, iterators and entries lead to their collection. Each copy that a request has had gets a `Barrier`, which outlives the node's cache. `CopyWrites` then saves the change before the thread goes on, or throws.
A write under the copy's own monitor is saved as the thread leaves that, or other nodes would see half of a synchronized method.

**Test.** `KeptCopiesIT`, of which 37 of the first 44 cases failed without it, and `CopiesIT.aChangeInPlaceToAnOutdatedObject…`.

**Cost.** Each such write packs and saves the whole copy, so a loop should run in `withLock`. That also goes for a thread that an asynchronous request has not started, such as a queue's worker.
Every other write and call tests a flag. Once a node has lent a copy, it also looks up the object's class, and reads its header if a copy has had one of that class. That was not timed.
Hooking the libraries' calls too made an uncached Spring Boot start take 6% more processor time (22.2 s against 20.9 s, the means of four runs on a busy machine), and the cache of woven libraries 13% larger.

**Left.** These writes are still found only by looking:

- those of the JDK's own code, as when a `Formatter` fills a `StringBuilder`. `aChangeThatTheJdkMakes…` shows it. Hooks inside the JDK's collections were not tried: the hook itself runs on them;
- a library's writes to its own fields and arrays, unless the application's call has a name like `set…`, `add…` or `put…`;
- those of a method with no room for the hooks.

Nothing watches what Spring Security's attributes hold, once their request is over. Its objects are replaced and not changed, and one user's may be in many sessions, where a refusal could stop a login.
A node also takes a session for ended if it has evicted it and another node has changed its id.
A write outside any block is left to a request on this node that has the object and has held the session for 250 ms, since that may be waiting for the writer. It then shares that request's fate.
