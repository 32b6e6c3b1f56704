# Reading a stored constant ran the initializer of a class that the reader never used

Found by a model acting as a tester of ordinary programs. The fix for [`static-constant-loses-identity`](bug-static-constant-loses-identity.md) caused it.

- **How it showed:** A worker read a job whose source was `Importer.SOURCE`. `Importer`'s initializer ran there, saved a change a second time, and threw for want of a setting. A worker that lacked the class could not read the job at all.
- **Cause:** A constant was found by reading its field, whatever the class's state.
- **Fix:** A read uses a class only if it has been initialised, or `PlainInitializers` finds that its initializer just builds objects from literals. Otherwise, and if the field is gone, it gives the stored copy. The woven `==` takes that for the constant once the class has run. The same holds for a `new String` or a new box.
- **Test:** `StaticConstantsIT.aReadRunsNoInitializerThatHasAnEffect`.
- **Cost:** A scan of the initializer, once for each class. Such a copy does not `equals` the constant, and a constant that was renamed with no line in the list is read as a copy with no exception. Both are as in the last release.

**Not chosen.** Putting the copy into the field as the class initialises would make them one object. But a table that the initializer has already filled would hold the other, and the comparison would wait for the heap inside an initializer.
