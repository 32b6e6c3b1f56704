# A move made a snapshot miscount a concurrent map (fixed)

**Found** by an independent, model-run test of growing and shrinking.

**Showed:** a snapshot that was open as a move ended read a size of -23 in place of 20, and met some entries twice. Nothing threw.

**Cause:** both stripes have the past of the changes since the copy. The source left its own out only while the partitions were hidden,
and it hides nothing once it has erased them. Both stripes then took back the same gains, and named the same buckets.

**Fix:** `Past.entriesGained` counts the buckets that the stripe owns. By reading, that also covers the target of a move that is called off.
A partition that leaves and comes back raises `firstMoment`, so no moment reaches the notes of its first stay. Neither has a test.

**Test:** `MovedDataTest.aSourceThatHasErasedItsCopyCountsNoneOfItInAnOlderMoment`.

**Cost:** none known. No format changes.
