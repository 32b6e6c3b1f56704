# large-batches-at-once (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** Eight nodes each published 30 MB at the same moment, and an active with `-Xmx256m` ran out of Java heap.

**Cause.** Unsaved bytes were bounded for each node only.

**Fix.** While much is unsaved, a node's large frame stays in the network's buffer, off the Java heap. And frames of 1 MB or more are read only
until their bytes fill a budget, and then one at a time. Shorter ones among them have a reserve. A socket that waits is not read, and its node counts as alive, as it does behind any long frame.

**Tests.** `JavaHeapTest`, `SocketNetworkTest`.

**Wrong guess.** That the first bound was enough. Sixteen frames of 50 MB then used up the direct memory instead.
Then, that frames could be counted by their declared lengths: two slow senders stalled a healthy node's 1.5 MB for 28 s.

**Cost.** Nodes on slow links that have filled the budget between them hold up other nodes' longest frames meanwhile.

**Undecided parts** were at first left uncounted, since making frames wait for them could keep out the very message that decides them. So an outage of one stripe could fill another's Java heap.
They now have a budget of their own, and past it a large part is aborted and sent again. Batches that are held back count as unsaved, which is safe now that none waits over 250 ms. `LargePartsTest` shows both.
While stuck parts use up the budget, other large batches over several stripes are refused at the time limit.
