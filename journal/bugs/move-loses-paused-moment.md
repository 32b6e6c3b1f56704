# A call that pauses during a move can lose its moment (open)

- **Found by:** the simulator, in 2 of 6,000 fresh seeds at 1603304d: 5210900004329 on two stripes, and 5210900005535. It has not been shown on real processes.
- **Shows:** a thread in a call waits for seconds while partitions move. Its next read of a moved object throws `HeapUnavailableException`, and nothing is saved or misread.
- **Cause, from the first trace:** the target has no past from before the copy. A move waits only until no older moment has been read for a while, and a waiting call reads nothing.
- **Left to try:** have each node name its oldest open call when it answers the lull.
- **Test:** none yet.
