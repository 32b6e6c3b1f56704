# A message from a snapshot failed its request and closed the sockets (fixed)

- **Found** by an independent, model-run test of the clients and connectors. It was a regression since 45bfa442.
- **Showed:** a request changed a copied attribute in place, and then sent a board to WebSockets inside `heap.snapshot`. It got a 500, its change was dropped, and each socket was closed with 1011.
  Setting another request's `DeferredResult` there failed both requests.
- **Cause:** a message first saves its sender's request. That writes the changed copies, and a write in a snapshot throws.
- **Fix:** with such a copy in a snapshot, the message is held back until the request's next save. So is output to another request's response.
  An asynchronous request may have no further dispatch, so a save between dispatches, and the request's end, now let such messages go too.
  With no changed copy it still saves at once. Treating every snapshot as a block would have let messages pass unsaved shared writes.
- **Cost:** the message is late until that save.
- **Left:** output that leaves on the request's *own* response in a snapshot still throws if a copy has changed, as at 45bfa442.
- **Tests:** `EventsIT.aMessageFromASnapshotFollowsItsRequestsChanges` and `anAnswerFromASnapshotFollowsAChangeToACopy`.
