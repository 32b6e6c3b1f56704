# An ousted login went on after a change of id (fixed)

**Found** by a model acting as a tester of the fix of [two-logins-deadlock](two-logins-deadlock.md), which caused it.

**How it showed.** Under `maximumSessions(1)`, a request that was under way when its login was ousted called `changeSessionId`. Both logins stayed.

**Cause.** The mark is kept by id, and every change of id dropped it.

**Fix.** The mark moves to the new id, unless the request holds its user's turn to log in.

**Test.** `RequestsIT.aLoginOustsAnOlderOne…`, with `/ousting/rotate`.

**Cost.** One more save, when there is a mark.
