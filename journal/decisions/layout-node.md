# Layers in the node

## The problem

At 54028c1, 40 of the node's 49 classes formed one cycle. `Strand` and `Handle` held every feature's state.
`Incarnation` built the node, was its one membership and received every message, and features reached through it
for whatever they needed. Stripes need several memberships, and would have had everyone editing those three files.

## What changed

```
state < link < strand < cache < conflicts, locks, moments, garbage < commit, tasks < sections < delegation < core < threads
```

| Was | Now |
|---|---|
| `Incarnation` | `NodeAssembly` wires the features. `Membership` has one stripe's id, link, lease and timeline. `StripeReceiver` passes on its messages |
| `Strand`'s fields | `Waiter`, `Holds`, `Drafts`, `Section` and `Stall`. `Scans` and `Calls` keep their own tables of open requests |
| Locks and batches pointed at strands | They point at a `Waiter`, so `state` knows nothing of threads |
| `Sections` both checked a strand and released its locks | `SectionChecks` is low enough for moments and tasks to use |
| `Batches` asked locks and tasks who reads behind a batch | Both tell `Dependents` |
| `Reads` asked `RecentChanges` for the time | Both use `ChangeClock` |
| `Line`, `Holdings`, `Desk`, `Ghosts` | `ServerConnection`, `GcReporter`, `CallExecutor`, `EvictionHistory` |

Two questions still run upward, as functions that `NodeAssembly` passes in: which version suits a waiting reader,
and whether delegated calls flow on a lock.

## The options for `Handle`

| Option | Cost |
|---|---|
| An object for each feature | More objects for the JVM's collector to copy for each cached handle, and a load on the read path. Not tried |
| Tables by id in each feature | A hash lookup on each lock and each use. Not tried |
| **A superclass for each feature** | None: a handle is 128 bytes before and after |

The superclasses separate the fields but do not hide them, since the features that use them are in higher packages.
`LockFreeFields` comes first, so all that a lock-free read loads is now in the handle's first 52 bytes, not 100.

## Checks

200 simulator seeds gave the same count of every message and fault before and after, over 10,770,149 events.

One thread on a busy machine, the best round in each of four alternating runs:

| | Before | After |
|---|---|---|
| Take and leave a granted lock | 140-149 ns | 144-154 ns |
| A cached read under a lock | 2.6-2.7 ns | 2.4-2.5 ns |

## What failed

The simulator's collector and its search for leaks both walked "the core's package", and only declared fields.
After the move the collector freed handles that were in use, and 6 of 200 seeds failed. The search for leaks would
have passed without looking at anything. Both now walk the whole module, with inherited fields.
