# shipped-clock-goes-back: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** on one machine, an id generator under a hot lock saw the time go back by up to 164 ms.

**Cause:** a shipped section got an estimate of its caller's time, whose lag differed between callers.

**Fix:** the estimate is deleted. A section reads the holder's time of day, as a thread there would. `nanoTime` traps.

**Test:** `ShippingIT`: `theTimeUnderALockNeverGoesBack` and `readsNanoTime`.

**Cost:** a hot section that reads `nanoTime` moves its lock, and the log says why. An offer is two numbers shorter.
