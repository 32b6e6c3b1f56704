# A poll replaced the cookie of a login (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A poll that began before a login read a session-scoped bean afterwards. It made an empty session,
whose cookie logged the user out.

**Cause.** A request whose session had changed its id had none, and `getSession()` made one.

**Fix.** `Exchange` remembers the session that had the requested id. While that lives under another id, asking for a new
one gives 503 with `Retry-After`.

**Test.** `RequestsIT.aPollThatBeganBeforeALoginSetsNoCookie`.

**Also.** A session that is never announced was not built: it would answer with an empty cart.
