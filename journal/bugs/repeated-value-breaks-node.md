# repeated-value-breaks-node

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** storing a list with one 10 KB string 100,000 times ran the node out of memory, and it left the heap.
- **Cause:** the size of a batch was checked only between objects.
- **Fix:** `Output.writeWithin` cuts the encoding short at the limit, for batches, parcels and carried drafts.
- **Test:** `NodeThreadsIT.aValueThatIsRepeatedPastTheLimitIsRefusedAndTheNodeGoesOn`.
- **Cost:** none.
