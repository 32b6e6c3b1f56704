# An added field's new string differed on each node

- **Found by:** an independent, model-run test of the numbering of new strings.
- **Showed:** a version added `final String unset = new String("unset")`. On an older object, one node stored `title = unset`, and another found `title != unset`. So it was with a large box or a time.
- **Cause:** each node makes such a value itself and never stores it. Only equal values that have both been in the heap count as one.
- **Fix:** `InitialValue` marks it as having been there, as it would be in a newer object. Refusing the field would have stopped right programs. Like any stored string, it has [no identity of its own](value-has-no-identity.md).
- **Cost:** none.
- **Test:** `AddedFieldsIT.aNewStringBoxOrTimeIsOneObjectOnAllNodes`.
