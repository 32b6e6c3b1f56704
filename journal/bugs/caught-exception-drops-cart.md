# A request that caught OneHeap's exception lost its cart behind a 200 (fixed)

- **Found** by a model acting as a tester of the clients. The release has two of its three shapes.
- **Showed:** a request changed a shared attribute, and a side job then threw `UnshareableException`. The program caught that and answered 200. The next request found no change.
- **Cause:** the starter takes the session's lock and its spare at the session's first use, deep in the program's frames, and keeps them for the dispatch.
  When the exception left a method with a `finally` that had been entered before that, `Unwinding` took them for skipped unlocks. It failed the section and released them, so the starter's own unlocks did nothing, and threw nothing.
- **Fix:** the starter tells the runtime that it will leave those locks itself. If the section does fail, its unlock now throws, and the request fails.
- **Tests:** `RequestsIT.aRequestThatCatchesOneHeapsExceptionKeepsItsChanges`, which fails without the fix where the request makes its session. `itFailsIfThatExceptionHasSkippedAnUnlock` guards the other side.
- **Cost:** one look-up in a short list for each such lock.
- **Not chosen:** failing the request once its lock is gone. That is true, but refuses a right program.
