# Fencing tokens could fall after commands in quick succession (fixed)

- **Found** by a model acting as a tester of the operator's tools, from reading.
- **Showed:** `recover` took 0.4 s, so two runs could share a second. The second then put the era three days ahead, and a restore of an older backup fell below it.
  A loop of `switchover` opened 20 eras in 18.8 s, which does the same to a restored heap.
- **Cause:** a restore starts from its clock, and relies on eras having risen no faster than seconds since the last one.
- **Fix:** `recover` and `restore` wait for the next second before they read the clock, and `switchover` before it ends.
- **Test:** `ServerDisksTest.aRestoreRisesAboveRecoveriesInQuickSuccession`.
- **Cost:** each of those commands takes up to a second longer. No caller waits longer for a switchover.
- **Not chosen:** several eras for each second of the clock. An era's number has 33 bits, which four a second would use up in 2055.
- **Limit:** nothing paces crashes, or `switchover` commands that run side by side. They would have to average more than one a second, over the whole time from one restore to the next.
