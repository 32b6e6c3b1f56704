# saved-transfer-throws: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a transfer under two nested monitors is saved by the inner release. A pause then made the outer release throw
`LeaseExpiredException`, which asks for a repeat, so the transfer was paid twice.

**Cause:** one exception stood for "nothing is saved" and "some is saved".

**Fix:** a section notes its first save: an inner release, a downgrade, a `wait` after a write, or a shipped or delegated call. From then on
`Failures.in` turns a lost lease or heap into `PartlySavedException`, and a refusal into `LaterBatchRefusedException`.

**Choices:** the first is an `OutcomeUnknownException`, and no subclass of what it replaces, so an existing handler that
repeats no longer catches it, and one that looks first does. The second stays a `BatchRefusedException`: its batch was
refused, and programs catch that to learn of a conflict. Letting an idle outer release return was not built: a thread that did outside
work after the inner release must still learn that it lost the lock.

**Tests:** `PartlySavedIT`, `PartlySavedScenariosTest`. The simulator and the chaos recorder judge the exception's cause, as strictly as before.

**Cost:** a program that catches only `LeaseExpiredException` around nested locks now sees another exception.
