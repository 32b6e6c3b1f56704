# A session ended well inside its timeout (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** After a slow request, after one that shortened the timeout, and despite requests that did not ask for
the session.

**Cause.** An access was recorded only at a request's first use of the session.

**Fix.** One is also recorded at the end of each dispatch, and when a request changes the timeout. `Touches` does it in
the background for a request that ends without the lock.

**Test.** `RequestsIT.theEndOfEveryRequestIsAnAccess`.

**Cost.** A background look-up for requests that have a cookie and do not use it. Saves are still one for each slack.
