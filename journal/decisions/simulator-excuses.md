# What the simulator's checker excuses

We went through each excuse, each old failing seed and each suspicion, to see whether it hid a fault.

## Excuses that hid a fault

| Excuse | Now |
|---|---|
| A whole stripe, while it held back a batch or kept an expired node out | Gone, with [the fault](../bugs/held-back-batch-stalls-node.md) |
| A time-out behind a live thread's lock, if any stripe was away | Gone. `Caller` rejects it |
| A failed `tryLock` on a lock that only waited for a save | Gone, with [the fault](../bugs/trylock-fails-on-free-lock.md) |
| A lost moment on any node without a lease | Only on a node that was [kept from the stripe](../bugs/joining-node-loses-moment.md) |
| Any read for 50 ms after a pause | Only in a moment that was open, which `recent` allows, or under a lock whose release then throws |

## Excuses that stay

Each of these was taken out or tightened for 250 to 12,000 seeds, of which none failed. We did not repeat that.

| Excuse | Why it is right |
|---|---|
| A deposed active may refer to what is condemned | It renews no lease, so no node can use that copy |
| An object may refer to what an undecided part creates | The part may be committed elsewhere already |
| A node that comes late to a view troubles its stripe | It allows a stall of one lease, and no exception |
| A moment may be lost once a snapshot was loaded or garbage is condemned or about to be | Both drop old versions, and the exception says to repeat the call. Since [doubts outlast a failover](../bugs/failovers-starve-garbage.md), a moment that reaches a standing one is lost before any verdict, so the excuse is that much wider |

## One that was measured wrongly

"Opened while a stripe was away" was excused only if the node had lacked a lease within 1.5 s of the read that failed. An earlier read of the same call can wait for seconds, so about one seed in 20,000
failed though its node had been kept from the stripe when the moment opened. The check now counts from the call's present moment. That is stricter for a short call.
The fault itself may have healed up to 0.7 s before then, since a node takes that long to get its lease back.
In most of those seeds the message was wrong too, since a healthy stripe had lost the moment. It now names an outage only if the absent stripe did.

## Old seeds

Replayed on 61f5d626.

| Seed | Cause |
|---|---|
| 9029025, 9055098 | `trylock-fails-on-free-lock`. A reader had left the lock, its node waited for a save, and answered the probe with `busy`. `FreeLockScenariosTest` has the story |
| 9051087, on two stripes | The checker's. A node restarted, and the active's disk stuck twice in a row, which kept it out for its whole limit of 1.5 s. `FalseAlarmScenariosTest` has the story |

## Suspicions

| Suspicion | Finding |
|---|---|
| A moment with over 64 MiB of old versions drops the one that its thread awaits, for ever | True, and fixed: `MomentTest` |
| A nap for the node's mutex leaves its thread a permit to park | True, and no fault. `park` may return for no reason, and a contended `ReentrantLock` did the same to 3 of 2,400 parks on a plain JDK 17. A nap cannot tell whether it has used up a real permit, and a lost one is a hang |
