# A call missed a signalled write, though nothing that it had read had changed

- **Showed:** `ChanceMeetingsIT.aCallThatACounterHasOrderedSeesTheWriteAfterManyOtherObjects` read 0 for 1, once, in a full run of the checks. A counter had ordered a call after a block's write. The call added up 1,000 accounts, of which the block had changed only the last.
- **Found by** a stack trace at each pinning of a moment, and that test in a loop. 318 rounds with forced collections and random delays pinned nothing. A longer loop filled the node's cache, and from then on the moments were pinned.
- **Cause:** a moment moves on to a later write only if all that it has shown is unchanged, and it asked the stripe's `Timeline`. That answers "perhaps changed" in three more cases: a copy was evicted, since the stripe confirms a drop with an invalidation; over 4,096 other objects changed; or the connection was replaced.
  The moment then stayed where it was. After a counter the call showed the old state, and after a flag or a latch it threw for no reason. It is as old as the list of shown objects, and no regression.
- **Not known:** which of the three struck that run, since its node's log was not kept. Its cache had room. A garbage cycle can evict objects that were reported before their first save, and a stalled disk can change the active. Neither was seen to happen.
- **Fix:** a moment that has a signalled write to reach is not pinned by a doubt. When it meets a newer copy, `Rechecks` looks at the stamp of each object that it has shown, and fetches those that the node no longer follows. Only a real change pins it.
- **Cost:** none without a signal. With one, and a doubt, a pass over what the call has read, and a round trip for each 256 objects that were evicted.
- **Wrong guesses:** that the reader had missed the signal, by a race between the counter and its hook, or that remaking a collected instance counted as reading it. The hooks are in the right order, and the collections changed nothing.
- **Test:** `ChanceMeetingsIT.andAfterTheNodeHasLostTrackOfWhatItRead`. Each of its three cases read 0 before.
- **Still open:** `counter-ordered-call-is-stale`, which takes a real change to something that the call has read.
