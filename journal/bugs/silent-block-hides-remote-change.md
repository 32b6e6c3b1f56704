# A block that writes nothing does not pass a remote change on (partly fixed)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **Showed:** an exposed block learns through a socket that another node has saved, and leaves its lock. A sealed rendering that began meanwhile then missed that change under the lock.
- **Cause:** the block leaves the stamp that its node has seen, which is no later than the rendering's moment.
- **Fix:** a lock notes when each such block ended, and a rendering of that node which began inside one asks the stripes again. If the block ends during a recall, the lock's return has the stripe give it the latest stamp. The protocol is unchanged.
- **Cost:** a look at the clock as such a block ends, and about 250 bytes for its lock. A rendering beside it runs twice, as beside a writer. One that cannot may show two moments, as in one JVM.
- **Left:** another node's block that ended before the recall, since a grant does not say when. Giving that one the stripe's latest stamp too would split every rendering of an object that a getter had once logged.
  Also a change on another stripe than that lock's, and a lock inside one that has changed, where a new moment would fail the page.
- **Tests:** `RenderingScenariosTest.soItDoesIfOnlyASocketCouldHaveToldIt` and `soDoesAnotherNodesBlockThatTheRenderingWaitsFor`. `andOneThatHasEndedBefore` is expected to fail.
