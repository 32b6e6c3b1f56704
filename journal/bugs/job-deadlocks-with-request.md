# A job deadlocked with a request for 30 s (fixed by a refusal)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** The job called a session under the program's only lock, and was told to raise the time limit.

**Cause.** A request takes the session's lock first, unseen, and the job took it second.

**Fix.** Each second, a waiting job asks the JVM whether the request that holds the session waits for one of its locks,
and if so throws. Both messages name the order of locks, and `withLock`.

**Test.** `RequestsIT.aJobIsToldOfADeadlockWithARequest`.

**Also.** The JVM cannot tell for a shared lock or a virtual thread. Those still end at the time limit, with the remedy.
