# One wrong wall clock decided the time with no node (partly fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** The clock's keeper was an hour behind and served nobody. After a restart of all nodes, half-hour
sessions were gone. With a keeper that was ahead, expired ones returned. A wrong clock on the first node to start did the same.

**Cause.** The first node to start subtracted the keeper's last wall time from its own.

**Fix.** Each node notes once a minute how far its wall clock is from the sessions' clock, and the keeper notes the active's two clocks,
which the welcome now carries. If that process is still the active, its monotonic clock gives the time, unless both wall clocks
say that it was suspended. Otherwise the wall clocks vote. If the starting node and a new active disagree, and did not before, the node
sets nothing, and each use of a session throws with the remedy until the clock is corrected or another node has set it.
The median of the nodes alone came first, and could not outvote the starting node. It remains for an earlier release's data.

**Test.** `ClocksIT`, and `ExpiryTest.aServersClocksOutvote…` and `aNodeThatDisagrees…`.

**Cost.** One small save a minute for each node, one more for the keeper, and three numbers in a welcome.

**Left.** Only one node ran, its clock and the active's disagreed, and since then the active has changed and the clocks agree.
"The node was an hour ahead, and five hours have passed" and "the server was an hour behind, and four have passed" leave the same
readings in the heap and on every clock. A refusal has no remedy, since the wrong clock is gone, and one at the earlier time would stop
nodes that serve rightly. The server is believed. `aServerThatWasBehind…` shows the other history.

That proves no fix only for a stripe of one server. In a stripe of three, the mirrors' clocks tell the two histories apart at the time.

**Built and undone,** as 8ff484d9. The pings carried dates, and the welcome had the mirrors' if both disagreed with the active. But with a mirror down, one welcome had their date and the next the active's own.
A model acting as a tester showed that a machine which is steadily an hour ahead then ended every session at a restart, which it had not done before.

**Both dates.** The welcome now has the active's own date, as ever, and beside it the mirrors' if both are up and agree. The keeper notes both.
They count only in the history above: the node is believed if the mirrors' date then and their date now give its answer. So a steady error cancels out, and a missing date leaves the answer as it was.
`DatesTest` and `ExpiryTest.mirrorsSettle…` show it. It costs 8 bytes in a ping between servers, and two fields in a welcome, both in wire version 4.

What remains is a stripe of one server, or one whose active had not heard both mirrors at either welcome.
