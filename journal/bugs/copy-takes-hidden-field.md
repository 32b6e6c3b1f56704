# After a deploy, a copied attribute put a value in the wrong field (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** a new field that hid its superclass's took that one's value. When a hiding field was removed, the hidden one took its value. A mistyped rename emptied a field. A shared attribute throws at all three.
- **Cause:** in a copy, the lowest class's field has the bare name, and nothing checked that a name still meant the same field.
- **Fix:** `StoredField`. A long name wins over the bare one, so the removal reads right. The other two throw, unless the value's type rules out a mix-up.
- **Test:** three in `FaithfulCopiesTest`.
- **Cost:** a superclass that gains a field which its subclass hides is refused too, though it read right. The stored copy does not tell the two edits apart.
