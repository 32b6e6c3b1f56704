# A change under the right lock excused a later one under the wrong lock

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. How the servers keep older changes, and the limits of that, is in `lock-history-forgets`.

**How it showed.** One node added one under lock L, and then one under M. Another read the value in between, and added one under L. Three releases returned, and the counter was 2.

**Cause.** One invalidation stands for many changes, so the node asks the stripe about them all at once. The stripe excused the write if *any* of them shared a lock with it.

**Fix.** The last change to the slot decides, and so does the last resize. A batch that resizes answers for the last change to every slot.

That needs exact slots. A batch's premises had 28 bits for them, so an array with a lock for each element would have been refused over its neighbours.
The history now reads the slots from the changes themselves, and the node names one slot. The bits keep their place in the log's format, unused.

**Cost.** Each server walks a batch's changes once more, and the active reads its history back to the stamp in question.

**Tests.** `TwoChangesScenariosTest`, `LockHistoryTest`.

Past the history's limits it lasted until only a known lock could excuse a change: see [rule-object-header.md](../decisions/rule-object-header.md).
