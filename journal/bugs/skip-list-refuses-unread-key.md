# A body was refused for a key of a skip list that it had never read (fixed)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a body got one key, another thread put a second, and the body's `put` of that threw. It worked on 0.3.0.
- **Cause:** the first read counted for all entries.
- **Fix:** a read counts for the entry that it gives. A size, a walk or a search also counts for which keys there are, so two bodies that put `lastKey() + 1` still lose nothing. Copy-on-write lists follow the same rule.
- **Test:** `BodyOverwritesIT.andOneAfterReadsOfOtherEntries`.
- **Cost:** a body keeps each key and version that it reads there. Keys are compared only once an entry has changed, since a comparator may fail on a key that has gone.
