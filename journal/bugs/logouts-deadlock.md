# Ending a session waited for its request (`logouts-deadlock`)

- **Showed:** two devices logged each other out at once. Both hung for 30 s, and both failed. A session with a request longer than that could not be ended, and stayed logged in.
- **Cause:** `deleteById` took the session's lock, which a request keeps to its end. So did `invalidate` on a kept `HttpSession`.
- **Fix:** if the lock does not come in 250 ms, the session only loses its key in the table of ids. No request finds it from then on, its sockets close, and the request under way finds it invalid.
  It is filed for the sweeper, which tells the listeners once the lock is free. The 250 ms choose only who tells them.
- **A change of id** removes the old key in the batch that adds the new one, and throws if that key has gone. So a request cannot bring its session back.

| Other option, reasoned only | Why not |
|---|---|
| Find the cycle, and fail one side | A container fails neither, and a long request would still keep a stolen session alive |
| A flag in the session | It would be written without the lock that guards the session's other fields |
| A map of deleted ids, like that of ousted logins | It must follow each change of id. The table's key already does, and each request has just read it |
| Tell the listeners at once, without the lock | They change attributes, as does the request under way |

**Tests:** `RequestsIT.twoDevicesLogEachOtherOut` and `aSessionIsDeletedUnderItsRequest_whichCannotBringItBack`.
