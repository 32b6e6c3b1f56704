# An atomic body is refused for a change to another key (fixed)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** two nodes sold different seats in one concurrent map, each under its own lock. Their keys hashed by `Objects.hash(coach, number)`, and 4 of 29 sales threw `BatchRefusedException`. None did with texts for keys, or in 0.3.0.
- **Cause:** `BodyOverwrites` compares a digest of the whole bucket. A key with its own `equals` is placed by its `hashCode`, so different keys often have one bucket.
- **Fix:** `KeyOverwrites` notes each key apart, and compares only that key's value. It keeps the bucket as the body locked it, so a second key there is checked too.
- **Cost:** a body keeps each key that it looks up until it ends.
- **Test:** `BodyOverwritesIT.andOneWhoseKeyOnlySharesItsBucketWithAChangedOne`, and its kinds with `SEAT` in their names.
