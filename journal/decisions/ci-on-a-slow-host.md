# CI on a slow host

## The problem

CI at 085787391 took 4,670 s, where the same jobs had taken 1,742 s two hours before, and 7 of its 612 jobs failed.
The simulator is the control, since it does the same work in every run: `SabotageTest` took 345 s and not 114, and `GarbageSabotageTest` 305 s and not 87.
Afterwards the host withheld about a quarter of the processor time that was asked for.

## The seven failures

| Job | Cause | How that is known | Change |
|---|---|---|---|
| `ChaosIT` | Its 176 threads starve the nodes' own on four cores. A hot account then passes on about once a second, and every thread must be served twice before each fault | Repeated. The median wait for that account was 17 s, and 21 s at 5a1543a9f on the same cores | The job has eight cores. Its limits, load and seed stay |
| `BenchIT` | Six seconds served too few requests to hold a `create`, which is one in a hundred | From the message | Eight cores. If under 2,000 requests were served and a rare kind is missing, a run of 30 s must have them |
| `VirtualThreadsIT` | 10,000 threads had 40 s to end | Repeated. The test took 64 and 62 s, and 56 and 54 s at 5a1543a9f | It gives up once no thread has ended for 40 s, or after 120 s |
| `LeaseIT` | A round that misses its case gets `PartlySavedException`, since the test's cues are calls into a library. It caught only `LeaseExpiredException` | Repeated, by forcing the miss | It takes that for "not saved" too, and still demands that nothing was |
| `PrometheusIT` | Probably [a bug in the follower](../bugs/new-follower-quits-early.md) | From reading. Two runs on one crowded core passed | The follower is fixed |
| `StripeCommandsIT` | Either it read the server's log before that was written, or the new server was starved and handed over, as it should | From the message, which was cut | It waits for the line. It lets the role move only for late answers, which is looser. `GrowthScenariosTest` demands that a removal moves nothing |
| `SessionsIT` | [Tomcat allowed a close only 50 ms](../bugs/ended-socket-loses-close-code.md) | Repeated, by leaving it 1 ms | The starter is fixed |

## What was not done

A job that fails is not run again, since that would hide races. Jobs do not all get more cores on a slow host: that run used 78 of the 90 minutes that CI may take.

## A second reading

An independent, model-run check of these edits found `BenchIT`, `VirtualThreadsIT` and `StripeCommandsIT` looser than before. In 361a41c5c, `BenchIT` always demands the rare kinds, in a run of 30 s if need be, and `VirtualThreadsIT` has 120 s in all.
`StripeCommandsIT` is still looser than it was: a starved server may hand over.

## A simulated test that had passed by luck

`RoundTripScenariosTest` allowed a held look-up three round trips of 4 ms. After unrelated changes it took 15.2 ms. The entry takes one trip, the visitor then sleeps for 5 ms, and the next results wake it. Those come every 8 ms.
Begun at 14 other times, the story took over 14 ms in 11 at 5a1543a9f, and in 12 at 65b03e869. The test now checks each of those steps, at 16 starting times.
