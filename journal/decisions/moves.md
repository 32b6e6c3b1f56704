# Moving partitions

## The problem

Changing the number of stripes took a backup and a restore, with every node stopped. A partition had to move while its locks were held,
its batches were on their way and its copies were cached, with no exception and no stall over 0.5 s.

## Options

Only the last was built, so there are no times for the others.

| Option | For | Against |
|---|---|---|
| Redirect batches to the new owner | No pause | A batch's shares and numbers are fixed when it is published |
| Recall every lock first | The target starts clean | Some locks are held for a node's life |
| Close only the moving partitions on open connections, and declare their grants there | Other partitions never stall, and their copies stay followed | Every request on the active needs a test for a closed partition. Pages must name what they cover, calls each lock's tenure, and a node needs a stripe that stands for nowhere. A model of it found three holes in its first draft |
| **Bring the source's nodes to rest, and have them check in again with both stripes** | Failover already declares grants and repeats requests, fetches, scans and reports. No message crosses a move, so the request path has no new rule | Both stripes stall for a check-in, and all their copies are rechecked. With TLS each node makes two handshakes |

So there are few, large moves. What else that choice removed:

- The source saves no close and no reopening. A try's tenure is one of its fencing tokens, which are unique across views with no record.
- Giving and taking are one kind of record, a table that merges by highest tenure. Stripes compare tables until all agree, and a node brings its own to each check-in.
  So the target hears of a give even if the source dies at once.
- A garbage cycle gathers no owners. Each side stays out of cycles until every stripe has its table.

## Traps

- **Leases.** A node that is cut off just after the lull goes on using its locks under the source's lease, while the target waits only for its own.
  So the node caps the one by the other when it answers.
- **Hearsay.** The first draft let any newer table win. A stripe that was started on old directories by mistake would then have erased partitions.
  Now only a give, a ready copy or a recovery changes what a stripe owns.
- **Sections cache their stripes,** and lanes read those with no mutex. They already compare a count of expiries at each step, so a move raises that count too.
- **Calls need batches,** so holding both at once can never end. The lull has two rounds.
- **Held callers hold locks.** Under `chaos`, three tries of four timed out waiting for calls. The guess is that open calls needed the locks of threads whose own calls were held.
  After 50 ms such a thread now takes the lock itself. In the next run, with another seed, both moves ended at the first try. No test isolates that.
  Doing so at once would send a hot lock round all the nodes.

## Measured

Release 0.1 made each heap: a concurrent map of 3.6 KB accounts. Two nodes with four threads each made transfers, shipped sections to one hot lock, and counted the map.
`oneheap resize` went from one stripe to four, and then to two: seven moves. All processes shared four cores, on a machine that was busy with other work.
No call threw, and each audit held.

| Heap | Servers in a stripe | JIT | To four | To two | Slowest request before | During |
|---|---|---|---|---|---|---|
| 39 MiB | 1 | First tier only | 20 s | 24 s | 87 ms | 227 ms |
| 976 MiB | 1 | First tier only | 38 s | 36 s | 75 ms | 225 ms |
| 976 MiB | 3 | Default | 80 s | 45 s | 766 ms | 1,928 ms |

In the last row fourteen compiling JVMs starved each other, and the worst stall was a slow active's hand-over in the midst of a copy. Its moves themselves ended with stalls of up to 833 ms.
So 0.5 s is shown only for the first two rows. A move of 244 MiB took 12 s: 5 to copy at the default rate, 5 for old moments, and 2 to erase.

A further run with three servers killed the source's active, the target's active and a node, each near the end of a move, and then the command. No call threw, and the audit held.
The node's locks waited for its lease, 3.3 s. A following backup of the first run restored whole at its end, and just before two of the gives.

Of 1,100 simulator seeds with 1,649 moves, five failed, and none with a wrong answer. Two were a stamp that the clock kept with no node to tell.
Two came from growing: a call that was set aside across the second stripe's arrival broke its node, and a time limit counted a new stripe's lapse from its first dial. Those four are fixed.
In the fifth, a stripe never elected again after a server's new address was saved just as its active died. Two of 500 more seeds did the same. That is [fixed too](../bugs/readdress-misses-stopped-server.md).

## Why three servers a stripe miss 0.5 s

One node's two threads made transfers among 20,000 accounts during `oneheap resize`, at about 7a709c6b. All processes shared four cores of a machine with a load of 75 to 110, and other work may have used those too.
Each row is one run, and gives the slowest call.

| Stripes | JIT | As the second stripe is added | After a give |
|---|---|---|---|
| 1 to 4 to 2 | Default | 2,338 ms | 1,028 ms while growing, and 318 ms while shrinking |
| 1 to 2 | Default | 968 ms | 744 ms |
| 1 to 4, with 200 accounts | Default | 807 ms | 1,370 ms |
| 1 to 4 to 2 | First tier only | 819 ms | 455 ms at the first, and at most 246 ms at the other six |

The stalls are the check-ins after the new view and after each give, and not the lull or the copy. A hundredth of the grants shortened only the first.
In a further run with 200 accounts, C2 took about half of the servers' processor time, and a slow active handed over, for 2.7 s. So the likely cause is new JVMs that compile on the same few cores.
Nothing was changed. A run with a core for each server is still missing.

## Not done

- Nothing was timed at 10 GB, with TLS or with many nodes. A node walks its cache several times for each move, and declares all its write grants on both stripes, so the stall grows with those.
  Checking in again on the same connection would save the handshakes.
- The history of locks stays behind. A section from before the copy is judged by its objects' common locks alone, which can refuse it and cannot lose an update.
