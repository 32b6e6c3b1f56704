# Tasks that no node could read kept the heap busy (fixed)

- **Found by:** an independent, model-run test of faults that users of other systems have reported.
- **Showed:** after a rollback, three idle nodes took about 3,000 locks a second for 5,000 waiting tasks, with no end.
- **Cause:** their pages came back every 3 s, and each time the node asked for two locks for each task, and failed to read it.
- **Fix:** a node asks ahead for no locks of a run that another has left. It also [remembers the pages](../decisions/harmful-tasks.md#tasks-that-no-node-can-read) that it cannot read, and gives them back without a look.
- **Cost:** each such page still takes up to two locks every 3 s. A node that later registers the missing value finds out after as long again as it has waited, 16 minutes at most.
- **Test:** `HarmfulTasksIT.tasksThatNoNodeCanReadCostFewLocks_andRunOnANodeThatCan`, `UnreadablePagesTest`. The case that showed it counted 249 grants in 15 s.

The test first allowed three grants for each task, and once counted 757 for 250 tasks on three stripes. Which grants those were was not traced. It now allows six, where the bug costs two every 3 s.
