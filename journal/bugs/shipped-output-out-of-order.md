# Lines printed under a hot lock came out of order

- **Found by:** a model-run reading of the manual, and then an independent, model-run test of its limits.
- **Showed:** with `synchronized (x) { System.out.println(++x.n); }` on two nodes of four threads, about 600 of each node's 2,000 lines followed a higher number.
- **Cause:** a shipped or speculated section's caller prints after its answer, with no lock. One frame wakes many callers, who race.
- **Options:** keeping such a section in place makes the lock collapse. A local mutex around each offer leaves each node one call at a time. Neither was built.
- **Fix:** answers come in the lock's order, so their callers line up as they come (`OutputTurn`), and no other thread of the node enters the lock until the line is empty. A section that prints no longer speculates, and on the lock's holder it runs in place. Meters, and loggers whose level is off, need no order, and are treated as before.
- **Cost:** no change to the protocol. Speed: see [what the fixes cost](../decisions/cost-of-fixes.md).
- **Left:** [the order of an inner lock](inner-lock-output-out-of-order.md). A caller that gets `OutcomeUnknownException` prints nothing, which that exception tells it.
- **Test:** `LoggingIT.eachTicketIsLoggedOnce_andInTheLocksOrder`. It replaces a test that waited for a logging section to speculate, and keeps that test's checks.
