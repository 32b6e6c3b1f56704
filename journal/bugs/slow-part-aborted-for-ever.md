# slow-part-aborted-for-ever

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a batch over two stripes was aborted and resent for ever if one part took over a lease to arrive. Also listed as spanning-batch-on-slow-link.
- **Cause:** the stripe with the small part asked the other after a lease at most, and the question barred the part that was still arriving.
- **Fix:** a stripe ignores the question while it lacks the part and bytes are coming from its node. The asker repeats it. It does answer while the node's frames wait unread for a welcome, since that welcome may wait for the asker.
- **Test:** `verification/cases/fixed/slow-part-aborted-for-ever`.
- **Cost:** the prepared part keeps its locks for as long as the other takes to arrive.
- **Not chosen:** letting the wait double without limit. Each doubling sends the large part again.
