# shipped-input-changes-meanwhile: fixed

**Found** by reading, and then shown by the two tests of `ChangedInputsIT`.

**Showed:**
- A call threw `OutcomeUnknownException` while its section waited on the holder. A thread then changed a service's field, and after that a basket. The section saved the old field beside the new basket.
- Below level 3, a thread shared an immutable input while its offer waited. The section saw that thread's list, but `contains(input)` was false.

**Cause:** a writer raised a shared flag, which the holder read after the section. The offer stopped listening for writes when its thread stopped waiting, and an older holder knows no flag.

**Fix:** the flag is gone. A writer withdraws the offer: it has the stripe decline the call, and waits for the call's one answer. That is how a check-in ends a call, so every release takes part.
The offer listens until that answer, whatever its thread was told. Below level 3 it also covers whole records, since an older holder has no guard on their `==`.

**Passed over:** keeping the flag for longer, and not shipping copies below level 3. That is two rules, and a hot lock would have begun to move in the middle of an upgrade.

**Cost:** a run that had the withdrawn call is refused whole, and its other calls come again. That happens once for each field of each object. In an outage, such a write waits until the stripe is back.
The holder no longer reads a flag for each call.
