# A node evicted a new object as garbage (fixed)

- **Found** by CI, and traced by a model. `DelegationIT` failed once on three stripes, since a call ran on its caller and not on the lock's holder.
- **Showed:** in a loop of that test's scenario, the holder returned the warm lock of a live object 3 times in 2,500 rounds, each time in `GcReporter.tidy`. The first cycle comes 2 s after the start, which is about when that test runs. CI's own run left no log, so this is the likely cause and not a proven one.
- **Cause:** a node reports an object whose batch is on its way. Its stripe lacks it, and answers that it is unreachable. By the time that the node acts on the answer, the object is saved and may be evicted.
  On several stripes the node may even know that the batch is saved before the stripe does.
- **Harm:** an eviction, which also ends the keeping of the object's local fields. A test with eight writers did not show those lost, probably since evicted neighbours kept the instances.
- **Fix:** the node ignores that answer for an object that is on its way, or was saved since the report began. A stripe does not give it for an object in an undecided part.
- **Test:** two in `StripeGarbageScenariosTest`, one for each half. `DelegationIT` is unchanged.
- **Cost:** 4 bytes in each handle.
- **Wrong guesses:** a call that went stale behind a slow disk, and a race with the holder's own calls.
- **Left:** a node counts a report as new only if it has finished tidying after the last. If that never happens, it keeps the garbage that it saved itself.
  One seed in 400 showed this, with every frame forced 10 ms apart, so that each answer and the next request came together. A real stripe rests between cycles, and it was not seen there.
