# A timed `poll` of a fair queue said that a full queue was empty (fixed)

- **Found** by a model acting as a tester of the clients.
- **Showed:** with 16 workers in `take` and 4,900 jobs queued, 40 of 40 timed polls returned null.
- **Cause:** a thread behind others in a fair line gave up with no attempt. That suits a fair semaphore, but the JDK's queue says "empty" only if it is.
- **Fix:** a timed `poll` or `offer` makes one attempt before it gives up, if there is more than the waiting threads will take.
- **Wrong guess:** an attempt in any case. A second model showed that it took a waiting taker's element in 16 to 28 rounds of 40 (`timed-poll-barges-fair-queue`).
- **Test:** `QueueCases.aTimedPollOfAFairQueueTakesWhatIsThereThoughOthersWait`.
- **Cost:** that attempt takes the head, where the JDK would give it to the thread that has waited longer.
