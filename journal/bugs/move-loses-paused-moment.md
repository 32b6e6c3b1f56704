# A call that pauses during a move could lose its moment

- **Found by:** the simulator, in 2 of 6,000 fresh seeds at 1603304d: 5210900004329 on two stripes, and 5210900005535. It has not been shown on real processes.
- **Shows:** a thread in a call waits for seconds while partitions move. Its next read of a moved object throws `HeapUnavailableException`, and nothing is saved or misread.
- **Cause, from the first trace:** the target has no past from before the copy. A move waits only until no older moment has been read for a while, and a waiting call reads nothing.
- **Fix:** twice a second, a node names its oldest moment that has been open for over 0.5 s. A move waits for that too, for up to the 30 s that a call may be shown the past. This needs level 2. Garbage does not wait, or a slow call would fill the store.
- **Not chosen:** naming it in the answer to the lull. Each lull that was then called off would stall all callers.
- **Cost:** such a move takes up to 30 s longer. Opening a moment reads a volatile flag, and the node goes through the threads with recent moments twice a second.
- **Test:** `MoveScenariosTest.soDoesAMomentThatReadsNothingForLong`.
