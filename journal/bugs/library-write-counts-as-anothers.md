# A library's change to a copy counts as another thread's (open)

- **Found** by a model, in the work on [library-changes-copy-unseen](library-changes-copy-unseen.md).
- **Shows:** a block hands a copied array to the JDK. Another thread writes that array before the JDK does. The block's batch then lacks the JDK's change, which is saved with the response.
- **Cause:** `Contact` leaves out each object that another thread's hook has named.
- **Considered, and not built:** refusing both threads if they touch one object. `HandedCopiesIT.aBlockThatOnlyLetsTheJdkReadACopyHoldsUpNoSave` is a right program that runs the same hooks in the same order.
  Telling them apart takes a hook at the end of each library call.
- **Test:** `HandedCopiesIT.soIsTheJdksChangeToAnObjectThatAnotherThreadHasJustWritten`, which is expected to fail.
