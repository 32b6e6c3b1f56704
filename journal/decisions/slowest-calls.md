# The slowest collection and coordination calls

`CollectionTimings` and `CoordinationTimings` time every feature through a program's own calls. Five rows
stood out from their neighbours. Each pair below is one run before and one after, on a busy machine, where
rows that did not change moved by up to a half. Current figures are in
[feature-timings.md](../measurements/feature-timings.md#collections) and [feature-timings.md](../measurements/feature-timings.md#coordination).

| Call | Before | After | Cause |
|---|---|---|---|
| `updateAndGet`, 24 threads | 432 a second | 4,668 | All read the same value, and one won each round of recalls |
| `wait` and `notifyAll`, there and back | 11 ms | 1.3 ms | The invalidation that wakes a thread waited for the 5 ms tick |
| Write lock, 24 threads | 1,323 a second | 3,739 | The gate was held until the save |
| `poll` of an empty queue, 24 threads | 97,773 a second | 4.8 million | Once the cache had closed the gauge's copy, nothing read it again, so each attempt took the write lock |
| A change in a `TreeMap` of 100,000, before the save | 140 µs | 11 µs | A splice copied every later slot |

Two rows got worse. Contended `put` and `take` went from 1,803 to 1,449 a second, perhaps because waiters that
wake sooner compete more. A read in that `TreeMap` went from 200 to 260 ns, although it was timed before any splice.

## Updates

Only the chosen options here were built.

| Option | Why not, or why |
|---|---|
| Run the function under the guard | Two functions that read each other's atomics would deadlock, which they cannot in one JVM |
| One lock on each node | Nodes would still undo each other's attempts |
| A second shared lock that only updaters take, and give up on after 2 s | Chosen. It is passed on before the save, so saves overlap |

A loop of `get` and `compareAndSet` that a program writes itself is as slow as before: nothing marks its start.

## Splices

| Option | Why not, or why |
|---|---|
| Pieces of older versions, flattened now and then | A removed element would stay reachable, and so stay in the heap |
| A counted tree for every body | Every read of every object would search |
| Leaves of uneven length under one table, from a long body's first splice in the middle | Chosen. A splice copies a leaf and 400 entries, and a read mostly guesses its leaf |

The guess was that splices would dominate the changes to large collections. They were a small part of the time
with the save. The slowest change is to a `LinkedHashMap` of 100,000, at about 16 ms against a `HashMap`'s 2. From
the code, not from a profile: the store forgets where slots start after two adjacent ones are replaced, and reads
all 500,000 again.

## Bulk calls and long queues

These were timed on 300,000 entries, with one run before and one after, on a machine with twice as much
work as it had cores. Only the large ratios mean much.

| Call | Before | After | Cause |
|---|---|---|---|
| `heap.snapshot` over a map, while 16 threads change it | 36 s | 4.1 s | A round trip for each object that had changed since the moment |
| The same over a list | 30 s | 1.8 s | The same |
| `removeIf` of 6,000 entries | 9.9 s | 1.2 s | A save for each entry. All 300,000 now take 3.6 s |
| `clear` | 7.6 s | 5.4 s | Each write and release walked the 1,024 locks that its batch held |

`clear` is still slow: a million entries took 18 s at three times the machine's load. The node and the active each spend
about 20 µs an entry, compiling included, since every entry is copied, granted, changed and saved. The active's time goes on its
hash tables. Asking for eight pages of grants ahead (5103d82) showed no gain, and was removed. Emptying a map on the server would need a way to recall all of its grants at once.

**Snapshots.** With no writers the same walks took 3.0 and 0.9 s, so fetching ahead worked. But a node learns that a
copy is too new only when it comes, and it then asked for that one old version alone. It now asks for all the old
versions that its last window lacks. Asking the stripe for old versions of the whole window at once would save one more
round trip in 1,024 objects, but none of those copies could be cached. A loop of `get` calls still waits for each key.

**`removeIf`.** Deferring removals is visible to a filter such as `key -> map.size() > 100`. So any use of the map by
that thread first saves what it has chosen. Running the filter under the entries' write locks was not built: it could
deadlock where the JDK cannot.

**Queues.** A queue was one `ArrayDeque`, which the store rewrote for each change. A backlog of 30 MB cut the queue and
every other writer to a twentieth of their pace. They now keep 72% and 90% of it.

| Option | Why not, or why |
|---|---|
| An entry of a concurrent map for each element | A grant for each put and take, and `remove` from the middle leaves gaps |
| A list of chunks | That list still grows with the queue |
| A chain of chunks, of about 12 KB or 128 elements | Chosen. A change touches one chunk and the list of ends |

Chunks are ordinary lists, so the stored format has nothing new. A queue's parts never change, which is why an older
queue keeps its one deque.
