# A node on a slow link kept a lock that it was not using (partly fixed)

- **Found** by a model-run search for parts that can get stuck.
- **Showed:** a node fetched 4 MB at 100 KB a second. A healthy node waited 40 s for a lock that the slow one had left. A dead node would have cost it 3 s.
- **Cause:** a recall waits behind the copies that are already in the sockets' buffers, and the node's own frames keep it alive meanwhile.
- **Fix:** the answers to its renewals wait there too, so the node can tell by itself: its lease has lapsed, bytes keep arriving, and no pong has come for 1 s. It then returns its idle grants, 4,096 each tick. The link is slow only towards the node, or else these are small. Nothing changes in the protocol.
  The pongs tell it from an active that cannot save. After that outage, a node should still have its grants.
- **Not built:** expiring a node that leaves a recall unread for a lease. A recall follows its grant, which follows that grant's copies. Two nodes that want a lock whose object takes over a lease to arrive would expire each other for ever.
  Reconnecting, so that the check-in drops what is unread, fails in the same way.
- **Cost:** a look at the lease each tick. A node that has been far behind asks for its grants again.
- **Left,** as `slow-node-keeps-unread-grant`: a grant that is itself behind the data. The node could renounce it, and ignore grants until the stripe confirms that. Lent and guessed grants, and calls that are sent to the holder, need the same.
  Or the stripe could keep little in flight, send large copies in pieces, and let locks' messages pass them. Both change how the active sends grants, so they belong with its next design.
- **Tests:** the cases of these two names. The first fails at 034860e4, and the second is open.
