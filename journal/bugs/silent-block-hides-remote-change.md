# A block that writes nothing does not pass a remote change on (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **Shows:** an exposed block learns through a socket that another node has saved, and leaves its lock. A sealed rendering that began meanwhile then misses that change under the lock.
- **Cause:** the block leaves the stamp that its node has seen, which is no later than the rendering's moment.
- **Not tried:** note when a lock's exposed blocks end, and ask the stripes again if one ended after the rendering began. For another node's block, grants would have to carry that time.
- **Test,** expected to fail: `RenderingScenariosTest.soItDoesIfOnlyASocketCouldHaveToldIt`.
