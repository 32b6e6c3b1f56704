# What the store knows of each object

Four bugs needed a fact about each object that nobody kept: `lock-history-forgets`, `one-change-excuses-another`, `leader-refused-over-own-rows` and
`identity-hash-differs`. Two planned features need the same facts. So the header changed once, in data format 5, from 32 bytes to 56.

| Field | Bytes | Meaning |
|---|---|---|
| since | 8 | Every change with a higher stamp has had the two locks below. With 0 and no lock, the object is as it was created |
| inner lock | 8 | The innermost lock of the first such change, until a change lacks it |
| near lock | 4 | Of that change's other locks in the object's partition, the one that was made closest to it, as a difference of serial numbers |
| identity hash | 4 | That of the instance that was shared |

That is 960 MB for 40 million objects, or 60 MB on each of 16 stripes. The hash no longer takes 4 to 10 bytes in most bodies, which gives about 200 MB back.
A snapshot has them as variable-length numbers: three bytes for the locks of an unchanged object. An older object has no hash there, and its `since` is its stamp.

## Only a known lock excuses a change

A write that overwrites a change which its thread never saw is saved only if that change had one of the writer's locks. Past the history of 50,000 batches, a hashed
table used to say whether it *may* have had one. `CommonLocks` says whether it *did*, and the table, `OldLocks`, is gone. When a change has neither lock, the guess starts again from that change.

Reading the old rule for other doubts that passed found three more:

- A resize answers for every slot, but one recent change under the right lock excused all the forgotten ones. So did a list's element for a forgotten resize. Only a field's or an array element's last change is now enough by itself.
- A batch with too many slots to list was excused under any lock. It now condemns. Each object has four runs of slots listed even then, so a large batch of small objects refuses nothing needlessly.
- A batch that wrote only to objects that it also created named no locks. It does now, and that write counts as a change. The creation does not.

| Option | Why not |
|---|---|
| A map on the Java heap, beside the history | Built first. Nothing freed its entries, as the simulator's `DRAINS` check showed |
| One lock, 16 bytes | The innermost lock is often another object's: a session's fields are saved as its thread leaves a show. The nearest alone misses named locks |
| Two whole ids, 24 bytes | It adds only an outer lock of another partition. That is learnt anyway, from the first change that has no inner lock |
| `since` as a 4-byte distance from the stamp | It must be rounded up, and a reader usually names that very stamp. Stamps follow the date, at 64 to a microsecond, so about a minute would overflow it |
| Fields only for objects that have changed | The first write would move the object, and could fail in a full store |
| Deleting `KeptLocks` too | It knows slots, and the header does not. An array with a lock for each element would refuse any section that outlasts 50,000 batches, half a second at full load. `LockHistoryTest.forgottenChangesUnderTwoLocksAreRefused…` shows what it spares |

**The price** is that refusal, where a node stalled for so long that it named nothing in time. Nothing is saved, and the section can be repeated.

## Room for what comes next

- **A home lock.** A lock and the objects that only it guards could be cached and sent as one bundle. Every change to a member would name that lock, so the home is always a common lock.
  It goes in the inner lock's field, which holds any id, a bucket's too. Ids, stamps and hashes are positive, so three top bits are free: one says that the lock is a home, and two count joins.
  The word for the size has five more, for a fingerprint of the former home. A false match only declines a join.
- **Homes must come from log records.** Servers that began from different snapshots of format 4 know different amounts. That is harmless here, since only the active consults them, before it logs.
- **Moving an object** takes `ObjectSnapshot.add` and `read`, which carry all of this. A restore onto other stripes already does so. The near lock moves with its partition.

**Tests.** `CommonLocksTest`, `LockHistoryTest`, `RestripingTest`, `ForgottenLockScenariosTest`, `IdentityIT`, `StoredRailwayIT`.

## An attempt to break it

The earlier release filled a store under load and was killed. Each release then opened a copy of its directories.

| Stripes | Writes acknowledged in the full store | Found by the earlier release | Found with the new header | Sum of all transfers |
|---|---|---|---|---|
| 1 | 128 | 128 | 30 | 0 |
| 3 | 124 | 124 | 31 | 45, and should be 0 |

The log says only that the store was full. Each server then refuses the batch if it needs larger cells, and 24 more bytes of header had moved every bound between sizes.
So a replay refused saved batches and saved refused ones. The stored test directories had no such batch. A record of format 4 or earlier is judged by its own sizes: see `Room`, and `SavedStateTest.aFullStoreGivesTheVerdict…`.

Adding 24 bytes to each size of cell would keep the bounds, but not the verdict on a batch that removes one object and creates two. Judging all records by the old sizes would let a full store grow.
