# A section's line held up a lock that it was not printed under

- **Found by:** an independent, model-run test of the core. The fix of [inner-lock-output-out-of-order](inner-lock-output-out-of-order.md) caused it.
- **Showed:** a hot section printed after it had left an inner lock. Another thread printed the inner object, whose `toString` is synchronized. Both nodes hung for good.
- **Cause:** the caller barred every lock that the section had taken until it had printed. So the lock waited for the stream, and the stream for the lock.
- **Fix:** it bars only the locks that the section held at some line.
- **Test:** `StripeCallScenariosTest.oneThatWasLeftBeforeTheLineDoesNotWaitForIt`.
- **Cost:** a line from before an inner lock was taken could follow a line of that lock's next holder, [until later](inner-lock-output-out-of-order.md#the-rest-of-it).
- **`LoggingIT`** once shipped nothing after its rush of tickets, on overloaded cores. By reading, the rush had marked the holder as slow for a minute, so it now runs last.

## Two streams

All of a section's lines share one turn. So it still hung if it printed to one stream inside the inner lock, and to another outside it. By reading, two sections of one hot lock can do the same with a line each.

| Option | Result |
|---|---|
| Run such a section in place | Not built. Its hot lock would collapse, and it misses the two sections |
| Bar no inner lock if there are two outlets | Not built. A logger for each class is ordinary, and would lose its order |
| Ask the JVM who owns the stream's lock | Not built. `ThreadMXBean` knows no virtual threads |
| Let a thread that may hold a stream pass a printer that is blocked at two ticks in a row | Chosen: `BlockedPrinters` |

- **Cost:** each such meeting stalls the lock for 25 to 50 ms. A thread inside any unshared monitor counts, so its line can pass one that a third thread holds up for that long.
- **Not covered:** a stream of the program's own that takes an unshared `ReentrantLock`, which the program also takes by itself around the inner lock.
- **Test:** `TwoStreamsIT`.
