# The object store

A stripe must hold 40M objects and 30 GB of field data, apply small batches on the thread that also
runs its locks, and write exact snapshots without stopping. An earlier experiment had measured RocksDB
at 19 CPU-seconds or more per million batches, against 3.1 for a plain slab, so this is a slab.

## Choices

None of the rejected options was built; they were ruled out by reasoning.

| Problem | Chosen | Rejected, and why |
|---|---|---|
| Freed space | Each size class is dense: its last cell moves into a hole. Slabs of 256 KB are shared by all classes | Free lists strand a class's memory when every object grows past it, as sessions do |
| Large objects | Cells may span slabs, so a 32 MB object is just another class | A buffer each: a direct buffer is freed only by a garbage collection |
| All or nothing | Work out every object's new bytes and size, then store | An undo log needs the memory that the refusal is there to protect |
| Many steps on one object | Fold them into one list of pieces, joined as in a merge sort | Applying each in turn is quadratic: 200,000 splices in a 16 MB body would move terabytes |
| Finding a slot among values | Cache the offset of every 128th slot of a long body | Splitting bodies into pages, which one 30 MB string defeats |
| Old versions during a snapshot | An off-heap stack, which chunks drain first | A queue on the Java heap: writers can outrun a paced snapshot by gigabytes |
| Id table | 256 fastutil maps | One map rehashes 40M entries in one pause |

A batch of a few bytes can pad an object to 32 MB, and no check without the store can tell that from
a write to a long array. So `apply` refuses a batch whose bodies would gain more than 128 MB.

## Measurements

One run each, with a throw-away single-threaded loop on Java 17 and G1. The 32-core Xeon VM was shared
with other work (load 5 to 13). Objects have 12 slots and average 780 to 830 bytes, with one bucket for
every 13. A batch sets three fields in two uniformly random neighbours, and includes `check`.

| Objects | Field data | Direct + Java heap | Batch | Read | Snapshot, to memory |
|---|---|---|---|---|---|
| 2,153 | 1 MB | | 1.1 µs | 0.09 µs | |
| 28,000 | 19 MB | | 3.8 µs | 0.49 µs | |
| 2.2M | 1,495 MB | 1,629 + 72 MB | 5.3 µs | 1.3 µs | 2.6 s |
| 40.1M | 29,418 MB | 31,906 + 2,099 MB (1.16 times) | 8.0 µs | 2.3 µs | 50 s |

Loading 40M objects took 245 s. The slowest batch took 97 ms, and the longest garbage collection 75 ms.
An object costs about 60 bytes beyond its body, plus rounding, so 1.3 times holds only for bodies
averaging 250 bytes or more.

| Operation | Time |
|---|---|
| Set one slot of a 32 MB packed array | 0.7 µs |
| Set one of 100,000 values, to one of the same size | 0.8 µs |
| The same, to another size | 134 µs |
| Append to 100,000 values | 0.6 µs |
| One batch of 1M sets in rising order; in random order | 0.09 s; 1.7 s |
| One batch of 1M splices, each with a set | 0.9 s |
| One batch of 1M creations | 1.2 s |
| Construct an empty store | 1.4 µs |

## The goal that was missed

The aim was 400,000 batches/s on a fraction of a core. That holds only while the objects are in the
processor's cache. The guess was that allocation would dominate, but a profile put about 70% of the
samples at the id lookup and the first copy of the body: cache misses. Tried on 2.2M objects:

| Attempt | Batch |
|---|---|
| As built | 5.2 to 5.3 µs |
| `-XX:+UseTransparentHugePages` | 5.3 µs |
| The same, and `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 5.8 µs |
| Both, with slabs cut from 64 MB buffers | 3.9 µs |
| Touching the cells of the next 1, 8 or 64 batches first | 3.9, 4.2, 3.4 µs |

Both gains were built in later, with an id table of our own; see [server-speed.md](server-speed.md).
