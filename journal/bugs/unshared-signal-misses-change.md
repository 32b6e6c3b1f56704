# A thread missed what another thread of its JVM had told it of

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed, together with `shipped-write-unseen-on-own-node`.

**How it showed.** On several stripes, one thread saved or read a change, and told another through an unshared volatile field, monitor or map.
In 3% to 10% of the rounds the second thread read the value from before.

**Cause.** Each thread had its own floor, and only a list of hooks passed it on: tasks, and waits in `java.util.concurrent`.

**Fix.** One floor for the node. Each thread raises it, and takes it as a read or a moment begins, also on the lock-free path.
It takes it once for each read, or a busy node's floor could outrun the wait. An executor takes only its callers' floors, so that the holder's other
work does not stall a hot lock. `OwnWrites`, which kept a thread's batches out of its floor, is gone, and so is the floor of tasks.

**Not chosen.** Raising floors at more hooks is cheaper, but no list is complete: libraries, `VarHandle`, class initializers.

**Cost.** On several stripes, most requests wait for one more round trip. One stripe keeps no such floor.

**Tests.** `OwnWriteScenariosTest.anyThreadOfItsNodeThenSeesWhatCameBeforeThatBatch`, `NotedReadsTest`.
