# entry-write-dropped

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `Entry.setValue` wrote nothing, and `replaceAll` added entries, after a key had changed in place, or under a comparator that never gives 0.

**Cause.** Both found the entry again by a look-up, and took a miss for a removal.

**Fix.** `SlotMap.follow` finds it by its stored key: in its old slot, by a look-up, or else by a pass over the slots. Both write by slot.

**Test.** `CallbacksIT.anEntryIsWrittenThoughALookUpWouldMissItsKey`.
