# A rendering that cannot run again throws in a failover (partly fixed)

- **Found by:** an independent, model-run test of the fix of `fault-splits-streamed-rendering`.
- **Showed:** Jackson rendered an unshared page that held a busy shared object. It threw `HeapUnavailableException` in 9 of 9 pauses of the active, where `quiet` promises only a stall. 45bfa442 printed two moments instead.
- **Cause:** a failover ends the rendering's moment. The page did not run again, since its getters might have changed it. Nor did output that had left Jackson's 8 KB buffer.
- **Fix:** `UnsharedState` notes what the unshared objects hold as the rendering begins, and it runs again if they are unchanged. `HeldOutput` holds Jackson's JSON back, up to 1 MiB.
- **Not chosen:** comparing the state after the first run with that after the second. That costs nothing ahead, but misses a getter that hands out a message once.
- **Cost:** one walk of the unshared objects and one copy of long output, for a class's first 1,000 renderings, and for good once one of them has locked. It was not timed.
- **A first version,** 15c7314d, was removed. Its walk asked each value for its stored parts, so printing an unmodifiable view of a `Set.of` threw `UnshareableException`.
  The walk now asks only what a value refers to, runs none of the program's conversions, and counts whatever it cannot read as not plain.
- **Tests:** `RenderingsInFaultsIT`, with `PAGE` and `LONG_STREAM`, and `RenderedNeighboursIT`.
- **Left:** it still throws if it has changed an unshared object or used up an iterator, which a second run would do twice. Its first part is printed and its lock must show a later change, so the only other outcome is a split.
  It also throws past 50,000 unshared values, and if it streams by anything but Jackson's JSON and is still sealed. `RenderingsInFaultsIT.noneThrows` is expected to fail.
