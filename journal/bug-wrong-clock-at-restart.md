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

**Left.** Only one node ran, its clock and the one in its welcome disagreed, and since then the active has changed and the clocks agree.
"The node was an hour ahead, and five hours have passed" and "the server was an hour behind, and four have passed" leave the same
readings in the heap and on every clock. A refusal has no remedy, since the wrong clock is gone, and one at the earlier time would stop
nodes that serve rightly. The server is believed. `aServerThatWasBehind…` shows the other history.

**Mirrors.** In a stripe of three, the mirrors' clocks tell the two histories apart at the time. So the pings between servers carry their dates,
and the welcome has the mirrors' date if both are over 5 s from the active's, and agree. `DatesTest` shows that. It costs 8 bytes in a ping.

What remains is a stripe of one server, or one that lacked a mirror when it welcomed that node. For one server, the argument above shows that **no fix is possible**.
For a mirror that comes later, **one is left to try**: the active could show its clocks again with each renewal. It has not been built.
