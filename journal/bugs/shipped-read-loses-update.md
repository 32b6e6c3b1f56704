# shipped-read-loses-update: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** `n = show.sold(); show.sold = n + 1` under a cart's lock lost updates once the getter was shipped. In place it is refused.

**Cause:** the caller never learnt what its call had read, so its first read of the object was the write, which saw the other change.

**Fix:** if the caller holds a write lock, the receipt lists each object read, with the stamp that the read showed. A later write to one that has changed since
has the stripe judge those changes. Up to the answer, the call's own lock excuses them too, since the body saw the holder's unsaved runs. Delegated calls do the same.

**Not chosen:** keeping a read-only section in place moves the hot lock, and misses a getter that also writes. Presuming that the call has
read everything refuses correct hand-overs through a queue.

**The other way round:** a shipped write may rest on its caller's read, as a setter's does. So a call carries its section's reads, those of earlier calls among them, each as a stamp. For each slot that the body
writes in such an object, the run has the stripe judge the changes since. A refusal declines the whole run, and its calls try again; the guilty one ends up in place, where its thread gets the exception.
A section that has read over 256 objects sends one stamp, as if it had read everything at its start. That can only cost a run, never refuse a thread.

**What random runs then found**, in about one seed of 200, once the simulator's racers used shipped getters and setters:

- A later call *of the same run* overwrote what a getter had read. The run has one stamp and names every caller's locks, so the caller's own lock excused it. A receipt now tells of the slots that later calls
  have written, so a run's answers are encoded again at its end. And a lock that the caller has had since the read excuses only its own changes.
- A node knows that its batch over several stripes is saved before they apply the outcome, so their history lacked it. The active now also looks at the commits that it has logged.
- An answer bore the stripe's latest stamp, so after a reconnection the later runs counted as seen. The stripe now keeps each answer's own stamp.
- A read was dated by the stream, which may have passed the stamp that a neighbour's unsaved part then gets. The copy's own stamp dates it now.

**Test:** `ShippedReadsIT`, `CallRaceScenariosTest`, and `NO_LOST_UPDATE` in random runs. **Cost:** about 15 bytes in the answer for each object read, and about 6 in the call for each that its caller has read. A call that reads over 2,000 objects under its caller's write lock runs in place.
