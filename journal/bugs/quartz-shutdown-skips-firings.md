# quartz-shutdown-skips-firings

- **Found by:** an independent, model-run test of the clients.
- **Showed:** after one scheduler's orderly shutdown, no other fired its trigger for 25 s. The firings in between were dropped as misfires.
- **Cause:** Quartz signals a change only to the scheduler that made it. OneHeap woke another only when that one took a dead node's mark back, and a shutdown leaves no mark.
- **Fix:** each node looks at the first waiting trigger once a second, and wakes its scheduler if that is about to be due. This also covers a standby, and a trigger that is added where no scheduler runs.
- **Test:** `LibrariesIT.anIdleQuartzSchedulerIsWokenForATriggerThatAnotherHasLeft`, among the compatibility tests.
- **Cost:** one unlocked read a second on each such node.
