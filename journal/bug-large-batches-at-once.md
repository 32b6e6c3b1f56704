# large-batches-at-once (fixed)

**Showed.** Eight nodes each published 30 MB at the same moment, and an active with `-Xmx256m` ran out of Java heap.

**Cause.** Unsaved bytes were bounded for each node only.

**Fix.** While much is unsaved, a node's large frame stays in the network's buffer, off the Java heap. And a frame of 1 MB or more is read only
while few others are arriving. A socket that waits is not read, and its node counts as alive, as it does behind any long frame.

**Tests.** `JavaHeapTest`, `SocketNetworkTest`.

**Wrong guess.** That the first bound was enough. Sixteen frames of 50 MB then used up the direct memory instead.

**Cost.** Nodes on slow links that send 64 MB between them hold up other nodes' long frames meanwhile.

**Left.** Undecided parts, and batches held back behind them, are not counted: waiting on those could keep out the very part that decides them.
