# Tests of real threads that can fail

## The problem

The simulator runs the cores on one thread, so it says nothing of memory ordering. `RacesIT` accepted either outcome, and passed
if no race happened. Two safeguards could be removed with no test failing. The virtual-thread tests skipped themselves on Java 17.

## jcstress, not Lincheck

Lincheck's model checker assumes sequential consistency, so it cannot see a missing fence. jcstress runs the compiled code on real
cores. `stress-tests` gives each race one second under the optimising compiler, and `-Dstress.millis` gives it longer. On x86 it
finds only the reorderings that the compiler or the store buffer make.

Each test was run against a broken copy of its class:

| Broken | Test | Forbidden outcomes |
|---|---|---|
| `Handle.cleanValues` is not volatile | `CloseThenOpen` | 552 |
| `Handle.open` stores the version first | `Open` | 17,589 |
| `WireLeaf` publishes its array before filling it | `Decode` | 11,258 |
| `WireLeaf.shrink` takes no lock | `ShrinkAndSettle` | It throws |
| `Identities.attach` takes no lock | `OneInstance` | 1,163,571 |
| `Identities` publishes a grown table before filling it | `FoundWhileGrowing` | 262,889 |
| `Maker.fenceFor` has no fence | `WriteByAnotherThanTheMaker`, `EnteringAMonitor`, `LeavingAMonitor` | 2,764,487, 163,962 and 321,717 |
| `Maker.revokeOthers` stops no thread | `WriteByTheMaker` | 4,763 |

## Staged races

In every fifth round of `RacesIT`, the writer holds the sharing lock until the sharer blocks on it, and then writes. The test counts
those meetings, and fails on too few. Without the sharer's comparison afterwards, four of its tests report a lost write.

`CoreRunnerTest` slept so that a thread would use up its wake-up. Now its mutex does that, and tells which method waited.

## The two safeguards

`SafeguardScenariosTest` scripts both, and `SabotageTest` plays each script without its safeguard.

- **Skipping what a patch's receiver has.** A node must name its copy, move that copy on by its own splice, and only then get the patch.
  A request for a lock names only objects near the lock's own, and the simulator's lists are not. The script asks for the list's own
  monitor. The old cut returned 0, which corrupted the stamp, so it failed for another reason.
- **The lease check on lock-free reads.** It matters only to a thread that runs after a pause and before the node's timer.
