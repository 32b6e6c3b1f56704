# A refusal may not name the contended field (open; only the message is wrong)

- **Found** by a model that checked a record of clients' requests.
- **Shows:** 9 of 1,831 right refusals named four other slots, "or another slot that it wrote".
- **Cause:** the stripe does not say which slot it refused, so the node lists its suspects, and at most four. The fix of `refusal-names-wrong-fields` takes one from each object first, which does not help past four objects.
- **Test:** `ConflictsTest.norDoManyObjects` is expected to fail.
