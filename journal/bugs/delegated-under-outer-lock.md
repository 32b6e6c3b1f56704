# delegated-under-outer-lock: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** under another lock, a delegated call's write was missed by its caller's loop, or made the caller's next write fail. In the body,
`notifyAll` on that lock threw, and `holdsLock` was false.

**Cause:** only a shipped section's answer said what it had written, and only a shipped body knew its caller's locks.

**Fix:** a delegated answer has the same `Receipt` and changed collections. A body that asks about a lock which it does not hold is
undone, and runs in place. Keeping every call under an outer lock in place was not chosen, since Larkspur makes all its calls that way.

**Test:** `CallersContextIT`. **Cost:** a few bytes in each answer. A body that notifies on its caller's lock moves the hot one.
