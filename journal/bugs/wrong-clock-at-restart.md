# One wrong wall clock decided the time with no node (partly fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** The clock's keeper was an hour behind and served nobody. After a restart of all nodes, half-hour
sessions were gone. With a keeper that was ahead, expired ones returned. A wrong clock on the first node to start did the same.

**Cause.** The first node to start subtracted the keeper's last wall time from its own.

**First fix.** Each node notes once a minute how far its wall clock is from the sessions' clock, and the keeper notes the active's two clocks,
which the welcome now carries. If that process is still the active, its monotonic clock gives the time, unless both wall clocks
say that it was suspended. Otherwise the wall clocks vote. If the starting node and a new active disagree, and did not before, the node
sets nothing, and each use of a session throws with the remedy until the clock is corrected or another node has set it.
The median of the nodes alone came first, and could not outvote the starting node. It remains for an earlier release's data.

**Test.** `ClocksIT`, and `ExpiryTest.aServersClocksOutvote…` and `aNodeThatDisagrees…`.

**Cost.** One small save a minute for each node, one more for the keeper, and three numbers in a welcome.

**What that left.** Only one node ran, its clock and the active's disagreed, and since then the active has changed and the clocks agree.
"The node was an hour ahead, and five hours have passed" and "the server was an hour behind, and four have passed" leave the same
readings in the heap and on every clock. A refusal has no remedy, since the wrong clock is gone, and one at the earlier time would stop
nodes that serve rightly. The server is believed. `onceEveryMachineHasRebooted…` shows the other history.

That proves the true time unknowable only for a stripe of one server. In a stripe of three, the mirrors' clocks tell the two histories apart at the time.

**Built and undone,** as 8ff484d9. The pings carried dates, and the welcome had the mirrors' if both disagreed with the active. But with a mirror down, one welcome had their date and the next the active's own.
A model acting as a tester showed that a machine which is steadily an hour ahead then ended every session at a restart, which it had not done before.

**Both dates** came next: the active's own, and its mirrors' if both were up and agreed. That left out a stripe of one server, or one with a mirror down, and is gone.

**The fix.** The stripe counts elapsed time itself. Its log says how far that count is ahead of each server's monotonic clock, by the id of the machine's boot, and the answer to a ping has a mirror's reading.
Linux's monotonic clock runs on while a process restarts. So any server on a known boot can tell the time, and teaches it to those that have rebooted. While the count lasts, no wall clock has a say.

| Option | Why not |
|---|---|
| Log the count every second | A write to disk on an idle stripe, and it misses the time when all servers are stopped |
| The node notes all three servers' clocks | Lost if the machines reboot in turn while no node runs |
| Let agreeing wall clocks overrule the count, as a sign of a suspended machine | One wrong clock on a machine with both a node and a server would end every session. So time for which the active's machine is suspended, with no failover, does not count |
| `/proc/uptime`, which counts suspension | Some containers show their own there, under the host's boot id |

**The limit.** After all machines reboot together, only wall clocks are left, and the two histories above look alike.

**Tests.** `ElapsedTimeTest`, `ExpiryTest`, `ClocksIT`. **Cost.** Three small records for each view, and about 20 bytes in the answer to a ping.

**Still open after a reboot of all machines.** Throwing until an operator settles it was weighed. The doubt begins at 10 s, and a reboot is just when a drifted clock gets corrected,
so a site would stay down over a few seconds of a session's life. `ExpiryTest.onceEveryMachineHasRebooted…` demands the true time, and is expected to fail.

## The servers' dates vote

- **Fix,** for stripes of three at level 2: the answer to a ping has the date too, and the log says how far the count is ahead of each server's. After all have rebooted, each date is compared with its own record, so a steady error cancels.
  If two agree on a time that the actives' dates would not give, the count goes on from it. Nodes are unchanged, and waiting tasks gain too.
- **Why so narrow:** machines can boot with the same wrong date. So a vote needs a date that the active shares now. Where it would change nothing, the node still checks the active's date against its own.
- **Test:** `ElapsedTimeTest.afterThatTwoServersDatesOutvoteTheLastActives`, and the one after it.
- **Cost:** four more small records for each view, of a kind that exists, and 14 bytes in the answer to a ping.
- **Still open:** a stripe of one server, for which the proof above holds, and two wrong clocks.

## A second reading

A second, model-run reading found that the proof rules out the true time, but not a refusal. Refusing only where clocks disagree by some minutes would keep no site down over seconds. That is untried.
