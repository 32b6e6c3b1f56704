# A task's failure saved half of its request's change (fixed by a rule)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the fix, and what is left. This page has the earlier attempts, and the tests of that time.

**Found** by a model acting as a tester of clients' requests. The fix for [tasks' dropped changes](dropped-change-to-copy-is-saved.md) caused it, so 61f5d626 did not have it.

**How it showed.** A request added an item to a cart's shared list, and raised the total in the cart's copy. Meanwhile a task that it had started, which never touched the session,
threw in `atomically` or had a batch refused. The request got a 500, and the saved cart had the item but not the total.

**Cause.** Nothing tells which thread has changed a copy. So the task dropped the copy's changes, and the request's own thread went on to save its shared writes.

**Fix.** Such a drop also refuses the batches of the dispatch under way, with an exception that says why.

| Option | The request changed the copy | A task that it waits for did |
|---|---|---|
| Before | 500, and half is saved | 500, and nothing is saved |
| Leaving the copy to the request's thread, in the commit "Leave a failed task's copies to the request's own thread" | 200, and all is saved | The declined seat is saved, with no error |
| **Dropping both** | 500, and nothing is saved | 500, and nothing is saved |

**Test.** `CopiesIT.aRequestSavesAllOrNone…` and `aBodyThatThrowsInAnAwaitedTask…`.

**Cost.** A look at the thread's request for each batch.

**Left.** The request fails though its task was unrelated, and the task gets the refusal in place of its own exception. `aRequestOutlasts…` shows that.
A block on another of the request's threads, if it is under way at that moment, still saves its shared writes without the copy's.
**One fix is left to try** for both: the barrier that [that entry](dropped-change-to-copy-is-saved.md) ends with, which would tell whose change it is.
