# A server that missed a new address never found its peer

**The problem.** Of two servers, the lower index dials. One that had not applied the new list dialled the old address, and could get the list only from an active.
After restarts an election needs all three votes, so a candidate that lacked that link could never win. Three of 1,600 simulator seeds stuck so.

| Option | Result |
|---|---|
| `stripes readdress` waits until the running servers have the list | Tried first, in af3d17cd. It missed a server that was down, and hid the fault from the simulator. Both waits are gone |
| Both sides dial | Reasoned only. The proof that an earlier process is never believed rests on one dialer |
| The side that does not dial says where it is, while it has no link | Chosen. It only steers the next dial, so every check of a greeting stays |

The word counts only between servers that have the same heap on disk. It costs one connection a second to a lower server that is down.

**Wrong guesses.** Three scenarios passed without the fix. In one the simulator restarted the stale server with an updated file. In the others the third server, which had both links, won the election.

**Test.** `GrowthScenariosTest.aServerThatWasDownFindsOneThatHasMovedMeanwhile`.
