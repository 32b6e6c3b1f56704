# The path of a web request

## The problem

Most users reach the heap through web sessions, and nobody had profiled that. A cart change over HTTP served 10,100 a second,
against 81,000 in Tomcat's memory. The target is twice the best peer on the workload `web`, which did not exist yet.

Two programs were profiled, with async-profiler, leaving out the compiler's threads:

- **`web`**, with 2 nodes of 32 threads and 10,000 sessions.
- **A shop**, which is not kept: Spring Security with CSRF, and a session-scoped cart with a list and a map, of 2.7 KB or, for one user in 50, 700 lines.
  59% of requests wrote a page in 400 pieces, 40% changed the cart, and 1% logged out, to be replaced by a new user who logged in.

The machine's load was 35 to 100 on 32 cores, and times varied twofold. So the figures are shares of one profile, from single runs.
*Overhead* is a node's whole time over that of Tomcat, Spring and the clients.

A figure marked † was taken with `aefe4aab` in, [a design that was removed](#an-access-that-waits-removed), and has not been taken again.

## The roofline

A request must pay for Tomcat, Spring and its client: 111 µs for `web` in Tomcat's memory, over a third of it in system calls. Beyond that:

| Request | Must do | Did | Does |
|---|---|---|---|
| Read at home | One look-up and one idle lock | A look-up at each `getSession` and `getAttribute`, and the mutex at each flush | One look-up, one lock |
| Change at home | One batch and one sleep | The same | The same |
| Change after a minute's pause | Two saves: the access, and then the change | Two | Two |
| On another node | One grant, with the changes | A grant, and then a fetch | One grant |
| New session | Its id's grant, one save | Three saves | Two |

The engine's saves, hand-offs, seat steps and field reads were about a third of `web`'s profile. So a store that cost nothing would leave an overhead of about 1.9.

| Overhead | Before | After |
|---|---|---|
| `web` | 2.33, with 26% under the starter's calls | 2.05, with 18% |
| The shop, both at once, over their last 150 s | 2.78, with 44% | 2.08†, with 29%† |

About one point of `web`'s gain came from the benchmark itself: its clients shared a pool of connections, which the agent took for a queue of tasks.

With the same clients on both sides and 130 s of warm-up, two runs each had an overhead of 2.20 and 2.29 before, and 1.96† and 1.95† after.
The later code also has other work on the engine. The first run before served 11,627 a second at 322 µs, and the last run after 13,430† at 264†.
The two between overlapped on the same cores, so their rates say nothing.

## What each change gained

Each figure is the share under those frames, before and after. The changes were measured together, so their effect on the caches is not told apart.

| Change | `web` | The shop (each figure after is †) |
|---|---|---|
| Each call on a request or response went through a reflective proxy, which only a failed asynchronous request needs. It is now put in at `startAsync` | 5.7% to 0 | 8.0% to 0 |
| Of that, a reflective call's search of its arguments for shared arrays. It now allocates nothing if they have no array, for every library | 3.8% | 3.4% |
| Whether the session still lives was a look-up. Under the locks that Spring holds for a session bean or the login, it took the node's mutex several times. `KnownEntry` only tests that the bucket's grant is idle and its copy the same | 2.5% to 1.0% | 8.3% to under 1% |
| `StoredCopy.version` returned an array to unwoven code, which walks the stack and loads every token. Versions are now compared inside that class | | 5.5% to under 0.5% |
| A session's lock was a `ReentrantLock` that referred to nothing. As the session's own monitor, its grant is guessed at the look-up, and brings what has changed | Fetches, 1.9% to under 0.3%. An away read's median went from 1.8 times a change's to 1.1 | |
| Walking a list asked for elements that were cached, if their numbers change in place | | 1.5% to under 0.4% |
| Streams, weak references, saves of nothing, and a scan of all logins ten times a second | About 1% | About 1% |
| A new session is filed and listed in one batch | | 3 saves to 2, and 597 bytes to 534. No gain in CPU |
| Removed: an access joined the request's first save | 2 saves to 1†, for such requests | |

The monitor made a lock that alternates between nodes return with its release, before any look for late changes to copies. So a lock with a last call now waits for its recall.

### An access that waits (removed)

Commit `aefe4aab` recorded a request's access with its first save. A change after a minute's pause then took one save instead of two.
Its gain in time or CPU was not measured by itself.

It was removed because it narrowed a promise, and no promise may weaken for speed. If a node died before a request had sent anything, that request
might count as no access, so its session could end less than its timeout after it. The access has a save of its own again, and `CostsIT` expects two.

The design also had to cover long requests. Until the access is saved, a reader without the lock goes by the old deadline, and a very long request would seem to have expired.

| Option | Why not |
|---|---|
| Wait only if half the timeout is left | It halves the longest safe request |
| Count a locked session as live | An expired one would show while its listeners run |
| Send the access at once, and do not wait | Still two batches, and other threads' output would be put off behind it |
| **After a minute, or half the time left, another thread notes it beside the clock** | Built, since it cost nothing until then. That thread dies with its node |

## The compiler

At full size, with 8 nodes on 12 cores and 60 s of warm-up, every node was still compiling all the time. Before these changes, on a quiet 32-core machine, in turn:

| | Closed loop | Node CPU, µs | p99 at 10,000 a second, ms | Audit |
|---|---|---|---|---|
| OneHeap | 22,300 / 23,800 / 19,800 | 548 / 516 / 635 | 35 / 31 / 67 | ok |
| `spring-session-valkey` | 16,600 / 21,300 / 16,900 | 769 / 600 / 753 | 27 / 18 / 30 | lost updates |

The compiler's log showed that the agent's hooks were 38% of the 950 KB of bytecode that it took in for Tomcat and Spring. Every `finally` clause inlined two
`ThreadLocal` look-ups. Making those a call cut them from 197 KB to about 25, and all hooks to 31%. The node's own code and Netty are still 1.4 MB, more than both frameworks.
All of this paragraph's figures are †.

## Sessions of a rush

A session was first referred to by its timetable's page, and so went to that page's stripe. 600 at once added 212, 15,796 and 198 objects to three stripes.
Placed beside their ids' entries, with a page for each stripe, they add 5,514, 5,326 and 5,376.

## What lost

- A count of the threads that hold explicit locks, to spare `finally` clauses their look-up. Reading the thread's id cost nearly as much: 1.1% became 0.9%.
- Keeping the search of `Identities` out of line. The compiled bytes of array loads did not fall.
- Giving Spring the session's monitor as its mutex, so that reads under it need no mutex of the node's: perhaps 3% of the shop. Not tried, since a request that waits for a worker which takes that mutex would deadlock.

## Mistakes

- Listing a new session inside its filing left a session with no timeout unlisted, and so lost, since such a session is never filed. No test had covered that.
- Without the proxy, a request that gives null for its headers threw.

## What is left

- The target is not shown to be met. Warming up decides the full-size runs.
- Reads under Spring's own locks take the node's mutex, about 4% of the shop.
- A login takes three saves, and a new session or a change after a minute's pause takes two.
- A thread that has saved cannot leave its lock by a lane.
