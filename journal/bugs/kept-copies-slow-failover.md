# Kept copies and idle grants made a failover outlast the time limit (fixed)

**Found** by a model, in the search for the bugs of `45bfa442`.

**Showed:** twelve nodes had each looked up 20,000 keys. A new active with no compiler and a fifth of a processor took 27 to 33 s over their check-ins, and granted no free lock meanwhile. Past 30 s, calls threw.

**Cause:** [keeping copies](../decisions/keeping-copies.md) bounds each node's check-in, but nothing bounded their sum. Most of it only saves later round trips.

**Fix:** once locks have waited for 3 s, the active closes the connection of a check-in that has over 512 read grants and runs of copies. The node's next one in that view has at most 256 of each that it could do without.
The active cuts a node short only once, so an older node, which repeats it all, still gets in. No message is new.

**Not chosen:** letting the node start over by itself. A busy active reads a socket dry before it sees that it has closed. Dropping only the copies leaves the read grants, which were three fifths of the bytes.

**Tests:** `KeptCopiesTest.aLongCheckInThatHoldsUpTheViewIsCutShortOnce` and `CheckInScenariosTest.afterACheckInThatWasCutShortTheNextKeepsFewGrantsAndCopies`.

**Cost:** such a node sends its write grants twice, and rechecks each copy at its next use. So does one whose connection breaks during a check-in. Write grants are never given up, so a failover still grows with those.
