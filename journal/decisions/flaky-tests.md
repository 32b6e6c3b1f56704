# Tests that can fail by chance

Two earlier cases have their own files: [a note counted twice](../bugs/bytes-test-counts-two-notes.md) and [jcstress's time-out](../bugs/stress-test-times-out.md).

## How they were sought

- Every system test and Spring test, except `Boot3IT`, ran at a load of 100 to 150 on 32 cores, while its processes were stopped at random for up to 400 ms.
  The packages that CI runs on three stripes, and most unit tests with real threads, ran with shorter stops.
- A patched AssertJ and `Await` logged each figure beside its limit.
- The tests of tasks that watch another thread's state were repeated for 2.5 s each.
- 90 seeds of the simulator gave the same counts in two JVMs, so identity hashes and the order of `Set.of` do not seem to reach it.

## Fixed

Found by a model, in that search.

| Test | Cause | Fix |
|---|---|---|
| `ChaosIT.aShortRun…`, which failed once in five runs | It needs a case of each promise. A courier opened a parcel only once it kept 100, or after a step of 3 s. Short runs had 0 to 38 cases of `intact` | A courier opens its oldest parcel at least every 3 s. Three runs had 51 to 85 cases |
| `TrafficIT.callsThatChangeNothing…` | A garbage cycle has the node give up an absent key, which takes 37 bytes. That came 31 to 1,026 ms after the set-up, and the test allows no byte | Five tries on new maps, whose median must be 0. **Wrong guess:** a fresh node, which sent the same |
| `BenchIT.hotMovesOneLock…` | The run usually has one hand-off. A node that began 500 ms late could have it before `Run` restarted its meter | The meter restarts before the clients start |
| `ContainersIT.anAsynchronousContext…`, which hung once in about 20 runs | Jetty drops a time-out that fires before it has noted its timer, and the page's was 1 ms | It is 2 s |
| Each test that read a server's status | `status()` is empty if the answer takes a second. `TlsIT` took that for its certificate's expiry | `awaitStatus()`. `TlsIT` waits until asking throws |
| Each test that chooses ports twice before it binds them | `Ports.free` kept other JVMs from a port, but not its own | It prefers ports that it has not chosen. `PortsTest` fails without that |

Only `ChaosIT` and `ContainersIT` were seen to fail as they stood. `TrafficIT` failed once a pause was put after its set-up.

A model that reviewed the courier's change found it as strict in long runs, and every opening of before still happens. But a parcel younger than about 7 s can hardly show an early free,
and a courier's first two now count as cases, as one of 3 s did before. So a short run's cases of `intact` could all be too young. The cut "Reports mark nothing" was not tried again.

`LookingIT.aThreadWhoseCall…` also failed once in that search. It caught a waiter that was still sending, and `Inspector` began that stack in the socket's code.
The commit "Start a waiter's stack in the program while it is still sending" fixes the product.

`WholeBlocksIT.aLostLeaseIsTold…` failed once on three stripes, since a section threw nothing. The test thawed its node as soon as another had taken the first of seven locks.
But each stripe ends its own lease, and in six runs the others came up to 25 ms later. A node that wakes in between rightly keeps those locks.
Holding up one active for 350 ms around the expiry made it fail for both stripes that lacked the first lock. The other node now takes all seven locks before the thaw, and the same three trials pass.

## What still rests on time

| Test | It fails if |
|---|---|
| Nearly every system test | A node stalls for a whole lease, 3 s |
| `OrderingsIT`, `ElementsIT`, `ChanceMeetingsIT` | A writer stalls for longer than its reader's patience, 1 or 2 s |
| `DelegationIT` | The holder makes no call for 2 s, so that its lock goes cold |
| `ReadBesideWriterInOutageIT` | Its read, which waits up to 3 s for the lost stripe, takes 5 |
| `DiskIT.aNewMirrorCatchesUp…`, `FaultCases.textbookPrograms…` | The test's own JVM sleeps through the work that it wants to catch half done. That took about 2 s on the busy machine |
| `MalformedFramesIT`, `OperationsIT.aRollingRestart…` | The active is slow for seconds, and rightly hands over. The random stops did that once. In three runs of CI, only `SickServerIT` logged such a handover |
| `ArraysIT.changingOneElement…` | A garbage cycle's messages fall within its one save |

`TrafficIT.oneConstantAmongAll…` has one byte to spare, but measured 47 in all six runs.
