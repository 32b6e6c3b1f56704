# One stuck listener stopped every session from expiring (fixed)

- **Found by:** a model-run search of 034860e4 for new bugs.
- **Showed:** one session's `sessionDestroyed` blocked. None of another node's 20 sessions ended in 40 s, and nothing was logged.
- **Cause:** the node with the cluster's one expiry lock waited for all of a page's entries before it took the next page.

## The fix

A page now waits for an entry only until its listeners begin. That entry stays filed, so a crash loses nothing, and the next turn drops it or files it again.
A worker whose listeners have run for 1 s gives up its place, of which there are 16. After 10 s the node logs its stack. With 1,000 such threads, the node leaves the expiry lock to another.

The other designs were judged by reasoning, and not built:

| Design | Why not |
|---|---|
| Wait a bounded time for each page | Each page with a stuck listener would delay all later ones. And an entry that is only slow to be filed again would be filed twice |
| Give up a place at once, or after 100 ms | A backlog would put ever more threads on a database that is only busy, until their calls timed out |
| Interrupt the listener, or end the session without it | Its work would be lost, such as freeing the session's seats |

- **Cost:** each entry is a task of its own, and a time whose last listeners are still running is looked at once more. Every 16 listeners that stick together delay the rest by 1 s.
- **Not built:** a metric for how far expiry lags.
- **Test:** `ExpiryTest.stuckListenersHoldUpOnlyTheirOwnSessions`.
