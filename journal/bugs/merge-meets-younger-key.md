# merge-meets-younger-key: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** about one `merge` in 2,500 with a new key object threw `HeapUnavailableException` in a healthy cluster.

**Cause:** the offer created the key in a batch of its own. If the offer was declined, the call ran in place in a moment that could be older than that batch.

**Fix:** a caller waits for that batch before it goes on, and raises its floor to it.

**Test:** `ShippingScenariosTest`. **Cost:** a declined offer with new objects waits for one save.
