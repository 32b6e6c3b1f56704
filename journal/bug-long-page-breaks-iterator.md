# A long page broke a loop over a new collection in a copy (fixed)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a request gave a copied attribute a new list, and printed it. With 1,000 lines that threw `ConcurrentModificationException`, and with 20 it did not.
- **Cause:** the save at the buffer's overflow shared the list under its iterator.
- **Fix:** that of [long-page-shows-half-batch](bug-long-page-shows-half-batch.md). A flush inside the loop still shares the list: see [booking-loop-breaks-on-copy](bug-booking-loop-breaks-on-copy.md).
- **Test:** `ContainersIT.outputThatWaitsForASaveIsSentOrDroppedAsInTheContainer`, with `/loop`.
- **Cost:** none of its own.
