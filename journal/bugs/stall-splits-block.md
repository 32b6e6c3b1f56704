# A pause of 1 s split a block with two additions (fixed)

- **Found** by an independent, model-run check of a record of calls under faults.
- **Showed:** the block of the guide on atomics, on a node that was paused for 1.5 s. Other nodes read its debit without its credit, and a death just then left that for good.
- **Cause:** an addition waited only within 1 s of the block's first, and so did a look at a clock.
- **Fix:** only sleeping and spinning count towards that second. See [the rule](../decisions/rule-deadlock-clock.md).
- **Test:** `PatienceIT.aPauseSplitsNoBlock`.
- **Cost:** a long block that keeps adding and never sleeps shows its additions only at its end, or after 262,144 of them.
