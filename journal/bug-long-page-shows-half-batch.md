# A long page showed part of a batch (fixed up to 16 MiB)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a controller returned a shared object as 40 KB of JSON, in a request that had changed its session or only recorded an access. 17 of 20 pages had the first coach from before a batch and the last from after it.
- **Cause:** the request saved at the write that might overflow the container's buffer, in the midst of the rendering. A save starts a new moment.
- **Fix:** such a write no longer saves. `ResponseGate` holds the output back until the next flush, the end of the dispatch, or a call that depends on the container's buffer: `isCommitted`, a reset or a forward. A recorded access is saved at once, so a request that only reads holds nothing back. With nothing to save, a commit takes no lock inside a call.
- **First try:** saving in `getWriter` and `getOutputStream`. That made two batches of a short page's one, which two tests of `SessionsIT` forbid, and it would share a list under a loop that asks for the writer in each round.
- **Still open,** as `huge-page-shows-half-batch`: at 16 MiB the request saves, since the only other choices are unbounded memory and refusing a page that may be right. A thread other than the request's own still saves its changes to copies at the first overflow.
- **Test:** `ContainersIT.aLongPageShowsOneMoment`, and `outputThatWaitsForASaveIsSentOrDroppedAsInTheContainer`. `aHugePageShowsOneMoment` is expected to fail.
- **Cost:** up to 16 MiB for a request that has unsaved changes. A request that both records an access and changes its session saves twice, at most once a minute by default.
