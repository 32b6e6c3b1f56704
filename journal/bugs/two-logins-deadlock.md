# Two logins of one user waited for each other (fixed)

**Found** by a model acting as a tester of clients' requests. The lock that makes one user's logins take turns caused it, so 61f5d626 did not have it.

**How it showed.** Under `maximumSessions`, a laptop that was logged in posted the login form again while a phone logged in. Both stalled for 30 s, and the phone got a 500.
A login beside the older session's logout got a 500 too.

**Cause.** The laptop's request held its session, and waited for the turn. The phone's held the turn, and waited for that session, to mark it as expired in an attribute.

**Fix.** That mark is kept by the session's id in a map of its own, which needs no session's lock. A login that changes the id leaves the mark behind, and [any other change of id](ousted-login-survives.md) takes it along.

**Test.** `RequestsIT.aLoginOustsAnOlderOne…` and `ofTwoLoginsThatOustEachOther…`.

**Cost.** One more root for each namespace. Under `maximumSessions`, each request reads a key, which sends nothing once the node has it. The end of a login reads it too.
