# Under an unshared lock, 36 of 203 pairs of calls still lost an update

Found by a model acting as a tester of the client, with a table of reads and writes on two nodes.

**How it showed.** Under each node's own monitor, one node read, the other read and wrote, and the first wrote. The manual says that this throws.
It did not for skip-list and copy-on-write sets, walks over concurrent maps and queues, `replace`, `Arrays.asList`, `Arrays.fill`, `BitSet`, dates and entries.

| Cause | Fix |
|---|---|
| The read was not noted | Bits, a copy-on-write set's elements, a date's parts and the length of a finished walk are noted. A `toString` or a `removeIf` is not |
| The write read the old value itself, which renewed the note | That read is muted |
| The other node had left the write nothing to do | `Rewrites.ofPlace` judges it all the same |
| A scan had opened the moment, and the lock-free path then read before the noting began | That path is closed until it has begun, in any moment |

**Why not one check.** All reads and writes do pass through `Contents`, but there only the object is known. `put` reads its map too, which would hide the change,
and a change to one key would refuse a write to any other. See `singleton-monitor-two-nodes`.

**Cost.** Under an unshared lock, a new key after a walk over a concurrent hash map takes a turn and counts the map, as it does after `size`. It is refused if the map has grown, even if the walk only printed.

**Tests.** Sixteen more rows of `LocalLockIT`, and `UsedNumbersIT.aSweepOfAViewOrATextRefusesNoAddition`.
