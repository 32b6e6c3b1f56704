# Many writers outgrew a cache's limit (fixed)

- **Found** by a model-run search for parts that can get stuck.
- **Showed:** on starved cores, 450 threads put new keys in a cache of 20,000. After a minute it stored up to 352,000 entries.
- **Causes:** each write was slowed by a fixed 0.1 s, so enough threads outran the one sweeper. The brake went by live entries, so expired ones slowed nobody. And it was set only between sweeps.
- **Fix:** the sweeper measures the stored count five times a second, during a sweep too. The pause doubles for each quarter of the overflow by which the cache still grows (`Brake`), and ends early once that eases.
- **First written:** doubling by the excess itself. Lowering `maxEntries` from 500,000 to 100,000 would then have stopped every writer until the sweep ended. So it counts from the least size since the brake came on.

With 1,500 threads on one node for 40 s, and that node and three servers on four cores of a busy machine. The limit is 20,000, and the brake starts at 30,000. One run each:

| Life | Most stored, before | After | Puts, before | After |
|---|---|---|---|---|
| 1 s | 640,067 | 38,003 | 659,754 | 301,242 |
| 1 hour | 861,732 | 42,492 | 866,181 | 279,647 |

- **Cost:** such writers go at the sweeper's pace, and one write can wait 12.8 s. A thread that holds a shared lock is still not slowed, since it would hold up others.
- **During an upgrade,** an older node pauses for 0.1 s as before.
- **Tests:** `BrakeTest`, `SweepingIT.writersAreSlowedHarderWhileTheCacheGrows_thoughNoSweepCanEnd`.
