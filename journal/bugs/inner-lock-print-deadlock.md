# A section's line held up a lock that it was not printed under (partly fixed)

- **Found by:** an independent, model-run test of the core. The fix of [inner-lock-output-out-of-order](inner-lock-output-out-of-order.md) caused it.
- **Showed:** a hot section printed after it had left an inner lock. Another thread printed the inner object, whose `toString` is synchronized. Both nodes hung for good.
- **Cause:** the caller barred every lock that the section had taken until it had printed. So the lock waited for the stream, and the stream for the lock.
- **Fix:** it bars only the locks that the section held at some line.
- **Test:** `StripeCallScenariosTest.oneThatWasLeftBeforeTheLineDoesNotWaitForIt`.
- **Cost:** a line from before an inner lock was taken can follow a line of that lock's next holder.
- **Left, by reading:** all of a section's lines share one turn. If it prints to one stream inside the inner lock and to another outside it, the same deadlock can arise over the second stream.
- **`LoggingIT`** once shipped nothing after its rush of tickets, on overloaded cores. By reading, the rush had marked the holder as slow for a minute, so it now runs last.
