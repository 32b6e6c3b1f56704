# `object` and `set` showed zero for a field that was not stored (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** the program read `limit = 100` in an older object. `object` showed 0, and `set` logged `0 -> 50`.
- **Cause:** an empty slot was shown as its type's zero, but the program reads an added field's initializer.
- **Fix:** an empty slot of a field that its class always fills is shown and logged as `(not stored)`.
- **Test:** `AddedFieldsIT.theCommandsShowNoValueForAFieldThatIsNotStored`.
