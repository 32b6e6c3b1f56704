# held-back-batch-stalls-node

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed, along with `held-back-welcome` and `held-back-batch-stops-healthy-stripe`.

**Showed.** With stripe 1 down, calls that needed only stripe 0 stalled and threw, on any node. The promise `spared` had been given a limit for it, and the simulator an excuse. Both are gone.

**Causes.** A batch that met an undecided part was held back, with its node's later batches and its next welcome. That node was still heard, so it never expired, and a new active granted nothing.
And a node that had expired with an undecided part was not told so until the outcome, so it could not join again.

**Fix.**
- After 250 ms the stripe saves the refusal `ABORTED` and goes on. The node fetches the outdated objects, which waits for the part, and sends the batch under a new number. Its dependants follow it.
  The first sending's refusal is saved before it is told, so a batch still takes effect once.
- Later batches may pass it, and one of those could hide another node's change from the check by stamps. So the next sending has the stripe compare the slots.
- With several stripes a lock no longer leaves ahead of its batch's result. Otherwise the batch could be sent again without it.
- An expiry is told at once. The next incarnation asks for the outcomes of the parts and calls that were undecided.

**Tests.** `SparedStripeScenariosTest`, `TurnedAwayScenariosTest`, a story in `StripeCallScenariosTest`, and three cuts in `StripesSabotageTest`.

**Seeds.** Over 200,000 on 2 to 4 stripes, without the excuse, on several builds as other work landed. 60,000 of them stranded parts far more often and turned batches away at once, which resends about two in each seed.

| Failures | Cause |
|---|---|
| A torn snapshot, in a first 15,000 biased seeds | This fix's own. A refused batch counted as its objects' next change, though the part then committed at a lower stamp. Mended before the 200,000, with the story `itDoesNotHideThePartFromASnapshot` |
| A right lock refused after a restart | [restart-refuses-right-lock](restart-refuses-right-lock.md), since fixed |
| A lost update by a shipped section | No batch was turned away in those runs. They began when the racers learnt to ship their writes |
| "Opened while a stripe was away" | The checker's: see [simulator-excuses.md](../decisions/simulator-excuses.md) |
| One time-out behind a live thread's lock | The checker's. By the trace, the thread had not queued: it spent the limit on an earlier batch that needed the absent stripe |

**Cost.** On several stripes, a lock that moves takes one more round trip, and is closed to its node's threads meanwhile. One stripe is unchanged.

**Limit.** It had one, since removed: see [resent-batch-is-refused](resent-batch-is-refused.md).

**Not chosen.**
- Logging later batches around a gap in the numbers. Results would come out of order, and every table that counts on their order would change.
- Letting returns ride, and taking them back. A new active would have to be told of each.
- Never holding back. A steady stream of parts on one object would starve the batch.
- Refusing the batch for good. A short outage would then throw.
