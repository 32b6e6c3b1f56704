# After an expiry on one stripe, a call read a list's last addition twice (fixed)

- **Found** by a model acting as a tester of the core, with a cut of 6 s between one node and one of two stripes. The release has it too.
- **Showed:** `sold 18492, but the list has 18493`, in 3 of 3 runs. The saved list was right, but what the thread worked out from the wrong one was saved.
- **Cause:** the rest of [failover-doubles-list-additions](failover-doubles-list-additions.md). A reader had passed its dependency on a batch to a lock of the other stripe, so that lock's next holder outlived the expiry.
  The stripe had dropped the batch's stamp with the incarnation, and the node took the expiry's. The holder's moment lay between the two.
- **Fix:** the stripe keeps those stamps for as long as it remembers the incarnation, and retells them ahead of an expiry too. A forgotten incarnation's batches fail their dependents.
- **Test:** `LostResultScenariosTest`. The simulator's census of leaks now lets those stamps stay, as it does an expired incarnation's refusals.
- **A test replaced:** a sabotage test reached the stripe's wait in a past read only through this wrong stamp. `PartsTest.aPastReadWaitsForAPartThatMayLieBeforeItsMoment` now asks for that read itself, and fails with the wait cut.
- **Cost:** about 250 bytes of a server's Java heap, by estimate, for each of the latest 100,000 expired incarnations. The formats are the same.
- **Not chosen:** failing the moment, which throws where a right answer can be had.
