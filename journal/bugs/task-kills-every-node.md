# One task ended every node in turn (fixed)

- **Found by:** an independent, model-run test of faults that users of other systems have reported.
- **Showed:** a task that needed more memory than a node had ended eight nodes in 33 s, and went on after their restarts.
- **Cause:** nothing saved counted a run's starts.
- **Fix:** a lapsed claim marks its pages' tickets. Their runs [count each start in the job](../decisions/harmful-tasks.md), and fail after three that were lost. So such a task costs four nodes.
- **Cost:** one more batch for each run of such a page that is not shipped. A long task fails if four nodes in turn are killed under it, whatever kills them. Nodes of 0.3.0 neither mark nor count.
- **Test:** `HarmfulTasksIT.aTaskThatEndsItsJvmFailsAfterAboutFourNodes_andAnOrderlyExitDoesNotCount`. Its first form demanded exactly four, and met a fifth death on a starved machine. It now allows four to six.
- **Left,** as `task-death-goes-uncounted`, from reading: a node that is behind hands a page back while one of its runs may still begin there. If it dies before it claims the page again, no claim lapses, and a death goes uncounted. Marking every page that is handed back would add a batch to each task of a backlog, and was not tried.
