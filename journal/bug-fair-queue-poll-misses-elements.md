# A timed `poll` of a fair queue said that a full queue was empty (fixed)

- **Found** by a model acting as a tester of the clients.
- **Showed:** with 16 workers in `take` and 4,900 jobs queued, 40 of 40 timed polls returned null.
- **Cause:** a thread behind others in a fair line gave up with no attempt. That suits a fair semaphore, but the JDK's queue says "empty" only if it is.
- **Fix:** a timed `poll` or `offer` makes one attempt before it gives up.
- **Test:** `QueueCases.aTimedPollOfAFairQueueTakesWhatIsThereThoughOthersWait`.
- **Cost:** that attempt may pass a thread that has waited longer.
