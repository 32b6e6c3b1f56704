# A concurrent map's size showed half of a batch

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** Each batch moved a map's only entry to the next key. On three stripes `size()` gave 0 or 2 in 7% of calls, and on any number `keySet().toArray()` was sometimes empty.
- **Cause:** Neither opened a moment. Each stripe counted as of its own time, and `toArray` listed the buckets before it read them.
- **Fix:** `mappingCount` and a view's `toArray` run in one moment, as `toString` does. An iterator that the program holds stays weakly consistent, as the JDK's is.
- **Test:** `WholeMapCallsIT`.
- **Cost:** On several stripes, `size` takes two round trips instead of one.
