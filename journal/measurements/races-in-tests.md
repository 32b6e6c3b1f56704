# Races in the system tests

CI failed `FairnessAndClocksIT`, which read a list with no lock just after another node had written it. The product kept its promises.
An invalidation that nobody waits for leaves at the active's next tick, and such a read usually comes a little later than that.

## How others were looked for

In a build that was not kept, invalidations and pushes waited 200 ms, or for the connection's next frame. The first run gave CI's very message.
99 classes ran against it once, 19 of them on three stripes too, and so did three cases. No run showed a broken promise.
A run can miss a race, since a renewal may bring the invalidation, or the reader may be the last writer. So the tests were also searched for such reads, and the expected failures were read.
About 60 classes with two nodes, the starter's tests and the other cases were not run in this way.

| Test | Race | Shown by | Now |
|---|---|---|---|
| `FairnessAndClocksIT` | An unlocked read | The delay | It reads under the lock |
| `LateMonitorsIT.noSaleIsLost…` | The same | The delay: 324 of 328 sales | The same |
| `AddedFieldsIT.eachObjectGets…` | The same | Reading. It never failed | The same |
| `FailedDrainsIT` | Its drain had to be published within half a second of the servers' freeze, and AssertJ first loaded in that time | On busy cores that took 402 ms, and the drain rightly threw another exception | The servers freeze only once the batch has left the node. See below |
| `RequestCostsIT`, reads | The warm-up counted rounds, but a node counts a use only once in two ticks. So the measured round could be an early use | A run on busy cores, and then a pause of 200 ms before the measurement: both allocated 696 bytes, where 500 are allowed | The rounds are 150 ms apart. The limits are the same |
| `RequestCostsIT`, changes | If a save outlasts a tick, every request has a tick's allocations | Results held back for 35 ms: 5,304 bytes, where 5,200 are allowed | Idle ticks' bytes are taken off. Requests under 12 ms count as before, and slower ones may be let off one tick too many |
| `LateMonitorsIT`, expected failure | Bob had 200 ms to get past Alice | Reading | Alice waits for him |
| `ValueMonitorsIT`, expected failure | Two loops had to overlap | Reading | Alice stays inside until Bob is too |
| `EvictedValuesIT`, expected failure | Two values might be let go later than the one that it waited for | Reading. It is a guess | It waits for them too |

A wrong guess: that the reads' warm-up had too few rounds. Two rounds passed as well as eight.

A first change to `FailedDrainsIT` only took cold code out of that half second, and the test failed again at a load of about 100 on 32 cores.
A pause of 600 ms after the freeze gave the same exception from the same place. In 12 runs with no freeze the drain sent its batch and asked nothing else, so it had no new need of a server.
Now a proxy holds the batch back until the servers are frozen.
`LeaseIT`, `OutageIT` and `TakersInOutageIT` also publish after a fault. By their code they read nothing from the absent stripe first, so they have the rest of a 3 s lease.

`StripeCommandsIT` is unchanged. A new active that is starved for 2 s [rightly hands over](../decisions/slow-active.md#a-new-active-gave-up-early), and the test then fails.
Two of the cases ran out of time as they started, with four jobs on four cores. Each passed with two jobs there.
