# In a rolling deploy, an old node stripped the new fields of a part of a copy

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** a new release gave `Ticket` a field that cannot be shared. An old node changed the order that held the ticket, and all the ticket's new fields were lost.
- **Cause:** the old node's `Ticket` could be shared, so it shared the part, with only the fields that its class had.
- **Fix:** a part stays copied if it has another release's fields, or leads through unshared objects to one that has.
- **Test:** `FaithfulCopiesTest.aPartWithSuchAFieldIsNotShared_norIsWhatHoldsIt`.
- **Cost:** a walk of each part, only in a request that has met such fields.

## When the program shares the part

The program itself could still store such a part in a shared object, which then had only the fields that its class knew. Refusing that store was no fix:
a node cannot tell a newer release's field from one that its own has removed, so after a removal every older session's checkout would fail.

- **Fix:** sharing carries the unknown fields into their slots (`CarriedFields`). A slot needs the field's declared type, and a copy has only its name.
  So a node lists a class's fields in the type table as it first copies one (`CopiedFields`).
- **Not chosen:** listing them under the class's own entry. That fixes their types for good, and changing a field's type is how a program makes a copied class shareable.
- **Refused:** a store whose unknown field holds something unshareable. The exception names the field, and nothing is lost.
- **Cost:** one use of the type table for each shareable class that a node copies, and one small object for each store that shares something. Copies have the same format.
  A field that only nodes of 45bfa442 have ever copied is not listed, and counts as removed.
- **Test:** `DeployIT.aPartOfACopyThatAnOldNodeSharesKeepsItsNewFields`. While it was expected to fail, it failed at its first page, which was compiled without `-parameters`.
  It now has that, and also checks a null, a zero, a list and a cycle.
