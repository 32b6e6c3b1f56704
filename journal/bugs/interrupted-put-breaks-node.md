# An interrupted `put` made its node leave the heap

- **Found** by an independent, model-run test of the core. A block incremented a counter, and was cancelled as it put an order in a bounded queue. Every thread of the node then failed.
- **Cause:** the put made the increment that the block had put off, so its interrupt ended that too. The signal that unwinds a timed call was then taken for the section's failure, and could not be copied.
- **Fix:** an addition that was put off is made outside the time limit and interrupt of the call that makes it.
- **Elsewhere:** the same signal, from an interrupted release, reached frameworks as a failed save. It no longer does.
- **Test:** `InterruptedPutIT`.
- **Cost:** such a put notices its interrupt only once the addition is saved.
