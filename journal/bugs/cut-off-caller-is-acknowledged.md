# A node that was cut off from a stripe had a write to it acknowledged

- **Showed:** once in a record of calls on four stripes, 0.5 s into the cut, against the promise `refusing`. The change was saved, and nothing was lost.
- **Cause:** the section was shipped. The holder wrote both stripes, and the answer came through the lock's stripe alone, while the caller's lease on the other still ran.
- **Fix:** the receipt names the other stripes that the call wrote. The caller goes on once each has reached the answer's stamp, which it can only hear from that stripe after the save.
  In an outage it waits as a release in place would, and then throws `OutcomeUnknownException`.
- **Not taken:** asking each stripe before the call leaves. Only the holder learns what the body writes.
- **Cost:** none on one stripe, or for a call that writes only its lock's. Otherwise up to one round trip, which the thread's next read of that stripe needed anyway:
  the simulated seat step on three stripes takes seven, as before. The hot lock is not held meanwhile.
- **Test:** `ShippingScenariosTest.aCallerThatIsCutOffFromAStripeThatItsSectionWroteDoesNotGoOn`.
