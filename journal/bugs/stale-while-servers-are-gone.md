# stale-while-servers-are-gone

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed for connections that close. If servers vanish in silence, only time can tell a node: it stalls after 0.4 s without an answer, when a renewal is overdue. That took 2 s at first.
The shorter time costs a walk of the cache, and a stall of cached reads, whenever the active pauses for that long.

- **Showed:** with all servers killed under writes, a node read values that saved changes had replaced.
- **Cause:** invalidations leave up to 5 ms after the acknowledgement, and copies served until the lease lapsed.
- **Fix:** when the link to the active closes, the node hides that stripe's copies, and reads wait for the next welcome.
- **Test:** `LostLinkScenariosTest.aCopyIsNotServedOnceItsInvalidationMayHaveDiedWithTheServers`.
- **Cost:** cached reads stall for the length of a failover, and the node walks its cache once more for each.
- **Not chosen:** ending the lease at the close. That would start the time limit up to 2.7 s earlier, and make every failover look like an outage to moments.

## The silent loss: one attempt was too slow

A node has a cached copy, and has just heard from the active. In one run nothing else happens. In the other, a change is acknowledged, and the servers vanish before its invalidation leaves.
The node's state is the same in both, so a read that it answers from the cache is stale in the second. So either readers wait for a server, or writers wait for readers.

| Way | Result |
|---|---|
| Every unlocked read asks the stripes first | Built in "Ask the stripes before every unlocked read", and removed in the next commit. The story passed. A cached field took 810 µs, and not 49 ns, on a busy machine. That is no cache, which is far worse than the bug |
| A write is acknowledged only once every node that caches its object has confirmed the invalidation, or lost its lease | Not built. One frozen node would stall every writer for a lease, and each write would wait for up to 200 nodes. Writers must not pay for fan-out |

No fix is possible while unlocked reads come from a cache and no writer waits for them, and none is left to try. The value that such a node gives for up to 0.4 s is one that it could also have given with the servers alive,
as the promise `recent` allows. Locked reads are never stale. `LostLinkScenariosTest.norBeforeThat` is expected to fail, and shows what is left.

## A second reading

A second, model-run reading found that the dilemma holds. But the attempt gave right answers, and was removed for its speed alone. That rests on `recent` allowing the read.
