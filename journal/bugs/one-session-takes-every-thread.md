# One user's waiting requests took every thread (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** 220 requests behind one slow one kept another user waiting for 27 s.

**Cause.** Any number of requests waited 30 s for one session.

**Fix.** Beyond 32 for a session on a node, they wait 2 s and get 503.

**Test.** `RequestsIT.onlySoManyRequestsWaitLongForOneSession`.

**Also.** Refusing them at once was not built: a page may send a hundred quick requests together.
