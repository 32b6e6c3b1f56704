# A move made a snapshot miscount a map (fixed)

- **Found** by an independent, model-run test of growing and shrinking.
- **Showed:** a snapshot that was open when a move ended counted -23 orders where there were 20.
- **Cause:** both stripes have the past of the changes since the copy. The source left its own out only while the partitions were hidden, and so not once it had erased them.
- **Fix:** a stripe counts the past of just the buckets that it owns. `Past` no longer knows what is hidden.
- **Test:** `MovedDataTest.aSourceThatHasErasedItsCopyCountsNoneOfItInAnOlderMoment`. A partition that leaves and comes back within one snapshot has none.
- **Cost:** none known.
