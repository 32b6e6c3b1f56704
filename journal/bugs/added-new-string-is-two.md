# An added field's new string differs on each node (open)

- **Found by:** an independent, model-run test of the numbering of new strings. It outlasts that numbering's removal, and is a part of [value-has-no-identity](value-has-no-identity.md).
- **Shows:** a version adds `final String unset = new String("unset")`. On an older object, one node stores `title = unset`, and another finds `title != unset`.
- **Cause:** `InitialValue` takes any string for a constant that all nodes share, and never stores it in the field.
- **Left to try:** refuse such a field. There is no test yet.
