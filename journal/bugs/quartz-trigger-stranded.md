# A Quartz trigger never fired again once its node had stopped (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A node was killed between two firings. No other scheduler ran the job, and its trigger's state was `NORMAL`.

**Cause.** `RAMJobStore` marks a trigger as acquired, and a running `@DisallowConcurrentExecution` job as blocked, with no owner.
In one JVM the marks die with the scheduler. In the heap they last.

**Fix.** The agent sends five of the store's methods through `Marks`, which records each mark's node in the same batch. Each node
holds a named lock. Once a second a node looks at the others' locks, and takes back the marks of one that was free three times running.
It also takes back its own after a call that threw, since Quartz does not repeat it, and at `shutdown`. A scheduler whose trigger was
taken back does not fire it. An earlier release's marks are all taken back at the first call.

**Test.** `LibrariesIT.quartzFiresNoTriggerTwice`, which now waits for every trigger, and the two Quartz tests after it.

**Cost.** Two threads on such a node, a few more slots in each of the scheduler's batches, and a root for each store that is never freed.

**Also.** Refusing the store would have stopped programs that the changelog invited. An owner in the trigger's fire id needs no record,
but a job that replaces its own trigger would lose it. As with Quartz's JDBC cluster, a job whose node has lost its lease for seconds
may still be running when another node starts it.
