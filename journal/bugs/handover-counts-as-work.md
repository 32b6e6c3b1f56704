# A lock that was shared while held reported work that it had not set off (fixed)

- **Found** by `LostLockIT` in CI. It came with the fix of [signal-by-update-or-reference-is-missed](signal-by-update-or-reference-is-missed.md), and was never released.
- **Showed:** the holder of such a lock lost its lease, and got `PartlySavedException` although it had saved nothing.
- **Cause:** completing any future under a lock now counts as setting off work. `Handover` used futures to order its own thread.
- **Fix:** it uses phasers. No other part of the node completes a future of its own under a lock.
- **Test:** `LostLockIT.noThreadIsToldThatItHasALostLockAndEveryLockComesFree`.
- **Cost:** none.
