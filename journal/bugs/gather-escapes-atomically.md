# A stream that ended in `gather(…).collect(…)` forked in an atomic body, and read several moments (fixed)

- **Found** by a model acting as a tester of the fix for `forks-escape-atomically`. The torn read was found while fixing it.
- **Showed,** on JDK 24 and later: a body sold 64 seats through such a stream and threw, and they stayed sold. Outside a body, a stream read balances of 50 and 51 where the total was always 100.
- **Cause:** `GathererOp` has its own two `collect` methods. They never call the `evaluate` that makes a body's stream sequential and opens a stream's moment.
- **Fix:** the agent has those two methods do both as they begin.
- **Test:** the case of this name. Both of its programs failed before.
- **Cost:** one more class is rewritten as a node joins, on JDK 24 and later.
