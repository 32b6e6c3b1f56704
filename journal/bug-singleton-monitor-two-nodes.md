# Updates under a service's own monitor were lost on two nodes

Fixed for monitors and `ReentrantLock`, together with `early-read-of-old-version`. What is not covered is open.

**How it showed.** `synchronized void sell() { show.setSold(show.getSold() + 1); }` in a singleton is exact on one JVM. On two nodes, 400 calls returned and the heap had about 300.
Volatile fields, atomics and concurrent maps did the same.

**Cause.** Reads under an unshared lock were forgotten at each shared lock or volatile read, the setter's lock excused the other node's change, and buckets were never checked.
A read of an old version, in a getter's moment, was not noted as old.

**Fix.** While a thread holds an unshared lock, the node keeps a digest of what it last saw in each field, element and key. A write is refused, as it is drafted, if the place now holds
something else and another node has changed it. A new read replaces the digest, so double checks and atomic calls pass.

Listing reads by object, as a section does, was not enough. `put` reads its map too, which would hide the change, and a change to one key would refuse a write to any other.
So collections name the key that they used.

**Cost.** Under an unshared lock, each read of a field takes the node's mutex. A write that ignores what the thread read may now be refused, if another node raced it.

**Not covered.** A library's own lock, a `StampedLock` and a `Semaphore(1)` are not seen as unshared locks. Nor is a write that rests on other data, such as `add` after `size`, across two shared sections. `getAndSet` counts as one atomic call.

**Test.** `LocalLockIT`.
