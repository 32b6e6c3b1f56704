# A resize stalls callers for longer than 0.5 s (open)

**Found** by a model, in [the measurements of moves](../decisions/moves.md#why-three-servers-a-stripe-miss-05-s): up to 2.7 s, on shared cores. No call fails.

**Cause.** Grants are not logged. So after the new view that a second stripe brings, and after each move, a stripe grants a free lock only once every node has checked in again.
The slowest node thus sets everybody's stall, up to a lease. The longest stall also had [a change of active](active-changes-with-no-fault.md) in it.

**Not built.**

- Checking in on the same connection saves the handshakes, but still waits for the slowest node.
- Handing the grants over, from view to view and from source to target, would end the wait. It needs new messages, and a mistake in it gives a lock two holders.

**Test.** `GrowthScenariosTest.aNodesPauseHoldsUpNobodyElseAsTheHeapGrows` is expected to fail.
