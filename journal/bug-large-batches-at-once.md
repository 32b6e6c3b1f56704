# large-batches-at-once (fixed)

**Showed.** Eight nodes each published 30 MB at the same moment, and an active with `-Xmx256m` ran out of Java heap.

**Cause.** Unsaved bytes were bounded for each node only.

**Fix.** While much is unsaved, a node's large frame stays in the network's buffer, off the Java heap. The socket is still read, so the node's renewals
show that it is alive, as they do behind any long frame. The node's own window bounds what waits.

**Tests.** `JavaHeapTest`, `SocketNetworkTest`.

**Left.** The frames that wait take direct memory, as half-read ones always did. Undecided parts, and batches held back behind them, are not counted:
waiting on those could keep out the very part that decides them.

**Not chosen.** Not reading the sockets, which costs leases. A permit before a frame is read, which lets one slow link hold up every large batch.
