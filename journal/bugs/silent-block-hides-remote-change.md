# A block that writes nothing does not pass a remote change on

- **Found** by a model-run reading of the limits in the manual and the journal.
- **Showed:** an exposed block learns through a socket that another node has saved, and leaves its lock. A sealed rendering that began meanwhile then missed that change under the lock.
- **Cause:** the block leaves the stamp that its node has seen, which is no later than the rendering's moment.
- **Fix:** a lock notes when each such block ended, and a rendering of that node which began inside one asks the stripes again. If the block ends during a recall, the lock's return has the stripe give it the latest stamp. The protocol is unchanged.
- **Cost:** a look at the clock as such a block ends, and about 250 bytes for its lock. A rendering beside it runs twice, as beside a writer. One that cannot may show two moments, as in one JVM.
- **Second fix, at level 3:** a return says when the node's silent blocks were exposed and how long ago they ended. The stripe dates the ends by its own clock, keeps them by the lock's hash, and sends them ahead of later grants.
  A rendering that began inside one asks every stripe again, so a change on another stripe is covered too. Both messages are new, and go only with locks whose hash has had such a block. Other grants are byte for byte as before.
  The stripe needs no test of the level: it sends only what a node has sent it. The first fix's rule for a block that ends in a recall stays at every level. For a while level 3 dropped it, and a page that had thrown inside a changed lock showed the old value instead.
- **Not chosen:** the stripe's latest stamp for every such block, which would split each rendering of an object that a getter had once logged. The end alone, with no time of exposure: a busy lock whose getters log would split every run.
  A renewal's stamp, which is 250 ms too coarse. A message at each block's end, which a web node would pay for every read-only request.
- **Wrong guess:** I dated the rendering's start by the node's latest reading of the stripe's clock. With the drift that leases allow, a ninth, that was 110 ms off after a second, and `ExposedBlocksIT.laterBlocksOnANodeThatHadTheLockAllAlongAreNotShown` showed a later, though whole, state.
  The start now goes by the rendering's own round trip. The block's end stays in doubt for a ninth of its age, so that test now pauses after its first block, as it did before its later ones.
- **Second wrong guess:** that few locks have such blocks. Every `booking` request that only reads is one, since it writes its page. Returns and grants repeated up to twelve blocks each, 30 bytes a request.
  A return now has only the blocks since the last, and a grant sums up those that ended over 1 s ago: 8 bytes a request.
- **Cost:** 3 MB on an active once a node has reported such a block, and up to about 80 bytes with a grant or return of such a lock.
- **Third fix:** the second left a lock inside another that had changed, and a block whose node died or whose stripe failed over. [Abandoning a rendering](../decisions/abandoning-a-rendering.md) ends both, and says what still throws.
- **Tests:** `RenderingScenariosTest.soItDoesIfOnlyASocketCouldHaveToldIt` and `soDoesAnotherNodesBlockThatTheRenderingWaitsFor`. `andOneThatHasEndedBefore` and `andOneUnderALockOfAnotherStripe` need the second fix.
  `aSilentBlockPassesAChangeOnInsideALockThatHasChanged`, the three after it, and `SilentInnerBlocksIT` need the third.
