# A virtual thread that re-entered a lock thousands of times held it for 70 s (open)

- **Found** by the record of the promises, on four stripes with seed 30784, at 0867371f. It broke `recovering`. Nothing was lost.
- **Shows:** a virtual thread on JDK 25 recurses inside `synchronized` until its stack overflows, on a node with two carriers and many busy virtual threads. Its ten calls held the lock from 0.02 s to 70 s, and the other nodes waited. The last ended as the load stopped.
- **Cause,** a guess: each entry polls for the node's mutex, and then waits its turn for a carrier. The fault under way, a cut mirror, may have no part in it.
- **Left to try:** counting a re-entry without the mutex. The last release was not compared.
- **Test:** none yet. It has been seen in one run.
