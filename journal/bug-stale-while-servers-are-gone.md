# stale-while-servers-are-gone

Fixed for connections that close. If servers vanish in silence, only time can tell a node: it stalls after 2 s without an answer, or when its lease lapses.

- **Showed:** with all servers killed under writes, a node read values that saved changes had replaced.
- **Cause:** invalidations leave up to 5 ms after the acknowledgement, and copies served until the lease lapsed.
- **Fix:** when the link to the active closes, the node hides that stripe's copies, and reads wait for the next welcome.
- **Test:** `LostLinkScenariosTest.aCopyIsNotServedOnceItsInvalidationMayHaveDiedWithTheServers`.
- **Cost:** cached reads stall for the length of a failover, and the node walks its cache once more for each.
- **Not chosen:** ending the lease at the close. That would start the time limit up to 2.7 s earlier, and make every failover look like an outage to moments.

## No fix is possible for a silent loss

A node has a cached copy, and has just heard from the active. In one run nothing else happens, and the next frame is merely not due. In the other, a change is saved, and the servers vanish before its invalidation leaves.
The node's state is the same in both, so a read that it answers from the cache is stale in the second. That leaves two ways out:

| Way | Why it is no fix |
|---|---|
| Every unlocked read asks a server first | Then there is no cache. And the servers may vanish just after the answer, so the read still returns after they are gone |
| A write is acknowledged only once every node that caches its object has confirmed the invalidation, or lost its lease | One frozen node stalls every writer for a lease, and each write waits for up to 200 nodes. A copy is then never stale, with or without servers |

The second is sound, but it is another design: the brief has a change saved once the active and a mirror hold it, and lets unlocked reads be stale. The value that such a node gives is one that it could also have given with the servers alive.
So within the brief the window can only be shortened, and it is 2 s. Locked reads are never stale. `LostLinkScenariosTest.norIsItServedIfTheServersVanishInSilence` is expected to fail. No fix is left to try.
