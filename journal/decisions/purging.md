# Erasing for good

**Problem.** A booking service erased a customer, and twelve minutes later the mail address was still in all three servers' files.
Nothing bounded that: a quiet heap takes no snapshot. [The manual](../../docs/operating/operations.md#purging) has the result.

## Where old bytes stay

| Place | What `purge` does |
|---|---|
| Unreachable objects, and those that only nodes hold | Runs cycles until they are freed, or names the node |
| An open `heap.snapshot`'s old versions; a delegated call's unconfirmed result | Waits for them |
| The slack behind a body, the end of a region, spare slabs, a region's outgrown first buffer | Overwrites them |
| The undo ring | Forgets and overwrites the notes from before the wipe, 5 s after it began |
| Patch histories | Drops them |
| Snapshots, and the log that they cover | Takes a new snapshot, and waits until no mirror or follower needs the older files |
| The start of the first log file; spare log files | Overwrites the one, deletes the others |
| Log files **beyond the log's end** | Overwrites them. A file is used again by renaming it, so it is full of old blocks |
| Dead Java objects, reused buffers, freed disk blocks | Nothing. The command and the manual say so |

## When is the garbage gone?

Under load, nodes always hold some garbage, so "until nothing is held" never ends.

| Option | Why not, or why |
|---|---|
| Held objects whose stamp is older than the start | A session that is removed later has an old stamp too |
| The ids that nodes reported in the first cycle | A node may walk from one of those to another, and drop the first |
| All that the first cycle marked as only held, narrowed by each later cycle | Chosen. It costs a set of ids on the active's Java heap |

An ordinary cycle marks whatever a batch touches as if a root reached it. So a node that kept writing to an erased customer would have made the purge succeed, with the customer still there.
While a purge waits, such marks are postponed until the roots are done.

A first plan postponed overwritten references too. New objects are never read, so a list that is replaced all the time would then have made its live elements look held for ever.
Now a dropped reference counts as rooted if its holder turns out to be.
The first commit let every reference that a bucket dropped count as rooted, since an emptied bucket is never marked. But one of those is its map,
so a node that kept removing entries from an unreachable map hid all of it. The map now stands for its buckets.

## Outdated copies

A speculation is logged before it is checked, so one on an outdated copy brought an erased value back. Only the chosen option was built.

| Option | Why not, or why |
|---|---|
| Log a digest in place of each value that was read | The section may also have written that value somewhere |
| The active refuses, unlogged, a speculation on a copy from before the purge | An old stamp may be the current one. Only the store can tell, so each such speculation would drain the pipeline |
| Speculate only on copies that became outdated in the last few seconds | A timer, which a short purge beats |
| A node retires its outdated copies when a purge has it report | Chosen. Every member reports before a purge ends, and the request already says that the stripe is in a hurry. A node that reconnects may have missed it, so it retires them too |

## A removed key

A concurrent map's index must never lack a key that the map has, so the key leaves the index in a later batch. Only the chosen option was built.

| Option | Why not, or why |
|---|---|
| Both in one batch | An atomic body would keep the index's locks, which [has deadlocked](../bugs/turn-to-add-text-deadlocks.md) |
| The index holds a digest | It finds keys by the program's `equals`, and each node hashes them again. Both need the key |
| `purge` compares each index with its map | No server can list the maps that have one, and the command would have to join as a node |
| A thread drops the key once the removal is saved | Chosen. A node that is killed in between leaves the key: `crash-keeps-removed-key` |

## Who drives

| Option | Why not, or why |
|---|---|
| A log record that each server obeys | It survives a failover, but needs a format, a place in snapshots and a way to cancel |
| The command asks each server for one small step at a time | Chosen. Servers have no timer or saved state for it, and it ends with the connection. After a failover the command begins the stage again |

Zeroing every byte as it is freed would need no walk, but every batch would pay for a rare command. It was not built or measured.

## Checks

| Check | Result |
|---|---|
| 500 simulator seeds with every cycle forced to mark exactly | None failed |
| `MemoryWipeTest` without the zeros in slack, in the undo ring, in an outgrown buffer, or in a slab that is taken meanwhile | Each fails |
| `StoreGarbageTest` with nothing postponed | Fails |
| `PurgeIT` without the zeros beyond the log's end | Fails: all six servers keep the address |
| 10,000 seeds of the replication simulator from 6130000000, in which every server wipes its files throughout | None failed. With zeros from the forced end in place of the log's end, 5 of 40 did |
| Three real servers under load and a `backup --follow`, with about 700 wipes and 15 kills, pauses and switchovers | Nothing acknowledged was lost, and the archive restored whole |
| Two stripes with TLS, under load on four cores, beside a backup and a follower | One purge took 36 s. The next had not ended after 60 s, since a busy node on G1 still held garbage |

An earlier run with kills found [a fault on one stripe](../bugs/purge-frees-held-object.md). Later, [three purges under a steady load](restarts.md#under-load) all ended. No purge was timed on a large store.
