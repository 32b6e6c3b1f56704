# A speculation stored a collected object

- **Found** by an independent, model-run test of the core. On two stripes, a node that had been paused for 50 s stored collected tickets under a hot lock. Four blocks of 200 returned, and left fields that nobody could follow.
- **Cause:** a speculation's writes to single slots are no drafts, and so missed the node's test for collected objects.
- **Fix:** such a section does not speculate. It runs under its lock, and is refused there.
- **Test:** `CollectedSpeculationScenariosTest`. The case on real processes rested on a race, and once passed without the fix.
- **Cost:** none known.
