# kept-directory-empties-stripe (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A stripe that started from a kept copy of its first directory served its share of a map as absent.

**Cause.** A stripe with no nodes in its roster asked the others only whether they were of the same heap.

**Fix.** Each active says which stripes have had a node, and saves what it hears of the others. A stripe with an empty roster waits for every other
stripe's active, and serves nobody if one names it. A stripe that the first node has not reached is named by none, so it serves. `recover` clears what was saved, since it accepts the loss.

**Test.** `KeptDirectoryTest`.

**Limit.** A copy that was taken after a node had joined is a rolled-back stripe, which [old-stripe-frees-healthy-data](old-stripe-frees-healthy-data.md) covers.
