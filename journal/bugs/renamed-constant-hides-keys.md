# A concurrent map missed its keys after an enum constant was renamed (fixed)

- **Found** by an independent, model-run test of the clients. The keys hashed `cabin.name()`, and were too rare for the sample.
- **Cause:** the digest of a `hashCode` had an enum's constants only if it used `ordinal`. An edit to a constant's field was missed too.
- **Fix:** it has the renamed constants of each enum that it meets, and the initializer of one whose field it reads. Adding all names would have changed the digest of every such key in this upgrade.
- **Cost:** a map whose keys hash an enum's field, or a renamed enum, is checked whole once after this upgrade, and each miss then needs the map's own stripe.
- **Test:** `EditedKeysIT.anEditedEnumConstantIsNoticedThoughNoSampleMeetsItsKey`.
