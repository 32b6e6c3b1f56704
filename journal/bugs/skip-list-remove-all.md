# skip-list-remove-all

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `removeAll` on a case-insensitive `ConcurrentSkipListSet` removed nothing unless its argument was the smaller.

**Cause.** It inherited `AbstractSet`'s `removeAll` and `equals`, which the JDK's class overrides.

**Fix.** `LockingSortedKeys` overrides both.

**Test.** `CallbacksIT.aSkipListSetGoesByItsOwnOrder`.
