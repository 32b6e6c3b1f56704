# `synchronized (session)` lost updates on other threads (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** 60 asynchronous requests added 1 under Spring's mutex, and the total was 16.

**Cause.** Each request had its own `HttpSession`, and off the dispatcher each call locked alone.

**Fix.** Threads without the session's lock get one mutex for the node. Under that, or the session's own monitor,
`setAttribute` throws if the attribute has changed since it was read.

**Test.** `RequestsIT.theSessionsMutexExcludes…` and `anUpdateUnderThatMutexFails…`.

**Cost.** A race with another node, or under `synchronized (session)`, is an exception where one JVM would wait.

**Also.** One shared mutex for all threads was not built. A request takes it after the session's lock and a worker
before, and Spring takes it for each use of a session-scoped bean.
