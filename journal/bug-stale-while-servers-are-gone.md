# stale-while-servers-are-gone

Fixed for connections that close. If servers vanish in silence, only time can tell a node: it stalls after 2 s without an answer, or when its lease lapses.

- **Showed:** with all servers killed under writes, a node read values that saved changes had replaced.
- **Cause:** invalidations leave up to 5 ms after the acknowledgement, and copies served until the lease lapsed.
- **Fix:** when the link to the active closes, the node hides that stripe's copies, and reads wait for the next welcome.
- **Test:** `LostLinkScenariosTest.aCopyIsNotServedOnceItsInvalidationMayHaveDiedWithTheServers`.
- **Cost:** cached reads stall for the length of a failover, and the node walks its cache once more for each.
- **Not chosen:** ending the lease at the close. That would start the time limit up to 2.7 s earlier, and make every failover look like an outage to moments.
