# Tasks, caches and sessions changed clocks when a partition moved (fixed)

- **Found** by a model as a lead, and shown on real processes by an independent, model-run test.
- **Showed:** partition 0 moved to a stripe whose active was an hour ahead. A task ran, and a cache's entry ended, half an hour early.
- **Cause:** they read the clock of the stripe that had one object. Each stripe counts time for itself, so a move looked like a reboot, after which the date is believed.
- **Fix:** all read stripe 0's clock, which no move changes.
- **Cost:** a node that has never reached stripe 0 waits for it before it uses that clock. A heap whose clock was on another stripe takes stripe 0's date once, at the upgrade.
- **Test:** `MovesIT.aMoveMisleadsNeitherACommandThatIsReadingNorTheHeapsClock`.
