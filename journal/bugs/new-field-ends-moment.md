# The first read of a new collection field split a call's moment (fixed but for one race)

- **Found** by a model-run reading of the manual's limits. A call read one field before a new list, and another after it, and showed half of a batch.
- **Cause:** the first reader stores the list, and a moment cannot read an object that is younger than itself. So the call went on in a new moment.
- **Fix:** the moment inherits that batch, as it does those that its locks have ordered it after (`Asides`). If another thread has stored the list since the moment began, the reader compares it with the one that it has made itself, and takes it if they are alike.
- **Not built:** showing an unshared list, as a snapshot does. A call may lock and change it.
- **Still open:** if that thread has also changed the list, or assigned the field, the moment ends as before. The servers keep no first version of a younger object.
  The reader's own list cannot stand in for it, since an instance takes its length and its final fields from the first version that it is read in. Throwing would fail two requests that merely add to one cart.
- **Cost:** a call keeps the first images of such objects until its thread's next lock.
- **Tests:** `AddedFieldsIT.aFirstReadKeepsItsCallsMoment` and the two after it. The last is expected to fail.
