# cache-walk-tears-batch

- **Found by:** an independent, model-run test of the services on `Heap`.
- **Showed:** one node moved units between keys in `heap.atomically`. Most sums on another, by a stream or by `forEach`, were wrong.
- **Cause:** a cache and its views are not shared objects, so no call on them opened a moment.
- **Fix:** each call that walks opens one, and reads the clock once. That covers `size`, `toArray`, `containsValue`, `equals`, `hashCode` and `toString` too.
- **The same mistake elsewhere:** a slow iterator judged an old page by the present time, so it skipped a key that had been renewed and never absent. It now looks such a key up again.
- **Test:** `LikeAMapIT.eachCallThatWalksShowsWholeBatches` and `aSlowIteratorMeetsAKeyThatWasRenewed_andNoneThatHasExpired`.
- **Cost:** as with a map, a walk of over 30 s that meets a change throws, and names `heap.snapshot`.
