# One call on a skip list showed part of a batch (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** `toArray`, `forEach` and streams gave 6 elements of a set that always has 10, about once for each batch.
- **Cause:** they ran on the iterator, which takes the latest version at each step.
- **Fix:** each call reads one `CallVersion`, which moves on only with its own thread's writes. A set's `addAll` and `removeAll` are one batch.
- **Left as in the JDK:** `removeIf`, `retainAll` and `replaceAll` save entry by entry, although the manual called every call atomic. Running their functions under the map's lock would deadlock where one JVM does not, as when a filter takes an element's monitor. The manual now says so.
- **Test:** `SkipListCallsIT`.
- **Cost:** a long walk keeps an old version alive.
