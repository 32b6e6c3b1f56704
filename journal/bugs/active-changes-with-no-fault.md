# A healthy active gave up its role (two causes fixed, one open)

**Found** by a model, in the run at [the customer's size](../measurements/customers-size.md), whose hosts withheld processor time. Each change stalled callers for up to 2 s.

## After stalls that had ended

- **Showed:** on real servers, three pauses of 200 ms within 1.4 s moved the role in three tries of three.
- **Cause:** the average delay outlasts a stall by a second, and that time counted as slowness. So the active handed over once it was well again.
- **Fix:** it hands over only just after something has been late again. The role then stayed in three tries of three, and eight pauses still moved it.
- **Cost:** a sick active stays until its next stall, or about 0.1 s longer if it is steadily slow.
- **Tests:** `SlowActiveTest.anActiveWhoseStallsHaveEndedStays` and `oneWhoseStallsGoOnHandsOver`.

## As the last node left

- **Showed:** at the end of [a long run](garbage-lags-at-peak.md), all three actives yielded since "nodes reach a mirror, and not it". None had changed in its 35 minutes on full cores.
- **Cause:** the active closes the connection of a node that leaves. A large node is slow to close the others, and a mirror counts it for 1.5 s more.
- **Fix:** the active counts itself as reached for that long after a node has left.
- **Cost:** an active that loses all its other nodes just then yields up to 1.5 s later.
- **Test:** `ConnectionsTest.theActiveStaysThoughItsLastNodeLeavesItBeforeTheMirrors`.

## Still open

Bursts that slow whichever server is active, with no rise in load, move the role once each if 10 s of calm lie between them.
`SlowActiveTest.burstsThatSlowWhicheverServerIsActiveMoveTheRoleOnlyOnce` is expected to fail. Two remedies were worked through, and not built:

| Remedy | Why not |
|---|---|
| Wait until the delay has cost callers as much as a switchover would | At 1.5 s for that, a delay of 40 ms would be borne for 28 s. The promise is 2 s |
| A successor that was slow too keeps the role for minutes | Under load every successor is slow at first, so one that then fell sick would stay |
