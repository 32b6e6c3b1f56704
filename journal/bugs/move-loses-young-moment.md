# A move seemed to lose a young moment

The fault was in the simulator's checker. The product is unchanged.

- **Found by:** the simulator, in seeds 5410900016714 and 5410900017202 with `--stripes 1,2,3,4`.
- **Shows:** `NO_FAILURE_WITHOUT_CAUSE`: just after a move, a call's read throws `HeapUnavailableException` because its moment is lost.
- **Wrong guess:** that the moments were too young for their nodes to name. They were 3.9 s and 1.9 s old, and their nodes were naming a stamp at least as old twice a second.
- **Why they were lost:** a simulated move waits for at most 0.5 s of quiet, so that many fit in a run, and that fits between two namings. A real server waits for 5 s, and has no setting for it. So the checker excuses the loss of a moment that is older than the wait.
- **Cause:** the checker counted a moment's age from the thread's last release, since that may start a new moment. In both seeds the thread left an inner lock unchanged, which kept the moment, and it counted as a few milliseconds old.
- **Fix:** the age restarts only if the moment has closed by the next read, or the thread takes a new lock. Both runs still lose the moment, which is now excused. The excuse's threshold is the same.
- **Not chosen:** a longer wait in random runs, which would leave room for few moves. So they do not check that an old moment survives a move. Only scenarios do.
- **Cost:** none to the product.
- **Tests,** in `MoveScenariosTest`: `aShortenedWaitExcusesTheLossOfAnOldMomentThatOutlivedARelease` fails without the fix. `soDoesAMomentThatIsTooYoungToBeNamedAsTheMoveBegins` runs the same call with a real server's wait, and it keeps its moment, with or without the fix.
