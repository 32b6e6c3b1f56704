# A stored constant could not be moved to another class, though an exception advised that (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** after `Billing.FREE` became `Tiers.FREE`, `==` and look-ups missed the stored one on every node. No line in the renames helped.
- **Cause:** the heap names a constant by its class and its field, and a line could give only the field.
- **Fix:** `ConstantName` obeys `Tiers#FREE = Billing#FREE`, and each message that advises the move gives that line.
- **Test:** `EditedNamesIT.aConstantThatHasMovedToAnotherClass`.
- **Cost:** none. With no line, a moved constant is still a new one, as a renamed field is.
