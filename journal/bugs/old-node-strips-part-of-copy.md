# In a rolling deploy, an old node stripped the new fields of a part of a copy (partly fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** a new release gave `Ticket` a field that cannot be shared. An old node changed the order that held the ticket, and all the ticket's new fields were lost.
- **Cause:** the old node's `Ticket` could be shared, so it shared the part, with only the fields that its class had.
- **Fix:** a part stays copied if it has another release's fields, or leads through unshared objects to one that has.
- **Test:** `FaithfulCopiesTest.aPartWithSuchAFieldIsNotShared_norIsWhatHoldsIt`.
- **Cost:** a walk of each part, only in a request that has met such fields.
- **Limit:** the program itself may still store such a part in a shared object, which then has only the fields that its class knows.
  That is open: `DeployIT.aPartOfACopyThatAnOldNodeSharesKeepsItsNewFields` is expected to fail.
- **Considered, and not built:** refusing that store. A node cannot tell a newer release's field from one that its own release has removed. So after a removal, every older session's checkout would fail.
  A fix must carry the unknown fields into the shared object.
