# A failed atomic body half ended a session (fixed)

- **Found by:** a model-run trial of 034860e4 as a new user.
- **Showed:** a body called `invalidate`, and then threw. The heap kept the session, so a copy of the cookie stayed logged in. Yet the answer deleted the browser's cookie, and listeners had heard of the end.
- **Cause:** the heap undoes only its own objects. The starter put back one thing beside them, a change of id, and only on a request's own thread.
  So a session that a failed body began also left its cookie and a `sessionCreated` with no end, and a `valueBound` had no `valueUnbound`.

## The fix

`FrameworkHooks.follow` gives a *sequel* to the body that a thread is in, which may be an executor's task. It replaces the starter's `Undoings`.

- The cookie changes only once the outermost body is kept.
- An end removes the session at once, so the rest of the body sees it gone. Listeners hear of it as the outermost body returns, still in its batch.
- Any other event is heard at once. If the body throws, its opposite is heard before the heap undoes the body.

The other designs were judged by reasoning, and not built:

| Design | Why not |
|---|---|
| Tell every event after the save | The body may need what `sessionCreated` stores. And a seat that `valueUnbound` frees would leave the body's batch, so a crash could leak it |
| Tell the opposite after the undo | The heap has already dropped the listener's first write, so a shared count would be taken back twice |
| Tell the opposite of an end too | A destroy method has no opposite |
| Let an end stand though the body throws | The undo drops the listeners' writes, so they would have to hear of it twice |

The first try told listeners of the old id without giving it back to the session. A session that the body had begun then ended under the wrong id.

- **Cost:** each atomic body reads one more thread-local. In a body, what `sessionDestroyed` does is no longer done when `invalidate` returns.
- **Left:** if the heap refuses a batch after its body has returned, listeners have heard its events, as they have when any request's save fails. That request fails.
- **Test:** `BodiesIT`.
