# A task of a lock's holder read a list with one earlier batch left out (fixed)

- **Found** by a model acting as a tester of the core, on two stripes, with no fault.
- **Showed:** `[1656, 1657, 1659, 1660, 1661]` in a list that always has the last five numbers, in 13 of 9,013 audits.
- **Cause:** the holder had taken the lock behind unsaved batches. One was saved before the task began, so the task did not inherit it. The node's floor rises only once that batch's own thread wakes.
  So the task's moment could open below that stamp, on another stripe, and be pinned there. The later batches were then laid over a version that lacked the earlier one.
- **Fix:** a task begins with a floor that has all its parents' saved batches.
- **Test:** `LateTaskScenariosTest`. The tester's load then had no wrong answer in 13,355 audits.
- **Cost:** a task's first read on another stripe may wait for that stripe to catch up.
