# A copy lost transient state that another class serialized (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** 4200 cents read as 0 on another node.

**Cause.** Transient fields and serialization methods were looked for in each class alone.

**Fix.** `Fields` gathers both over the whole hierarchy, and then refuses.

**Test.** `FaithfulCopiesTest.aTransientFieldThatAnotherClassSerializesIsRefused`.
