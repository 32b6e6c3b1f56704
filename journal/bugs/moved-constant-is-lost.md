# A stored constant could not be moved to another class, though an exception advised that (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** after `Billing.FREE` became `Tiers.FREE`, `==` and look-ups missed the stored one on every node. No line in the renames helped.
- **Cause:** the heap names a constant by its class and its field, and a line could give only the field.
- **Fix:** `ConstantName` obeys `Tiers#FREE = Billing#FREE`, and each message that advises the move gives that line.
- **Broken by a second model** (`renamed-record-constant-differs`): a constant with an `equals` obeyed no line at all, since `ConstantTwins` hashed its present name.
- **Test:** `EditedNamesIT.aConstantThatHasMovedToAnotherClass` and the one after it.
- **Cost:** the renames are read once more for each class loader, inside an initializer. With no line, a moved constant is still a new one, as a renamed field is.
