# A message confirmed an atomic body that was undone

- **Found by** an independent, model-run test of the clients and connectors.
- **Showed:** a body of `atomically`, or a task of `heap.executor`, sold a seat, sent "sold" on a socket or a `DeferredResult`, and threw. The client got the message, in 6 of 6 variants.
- **Cause:** the message waited until the thread had no unsaved writes. An undone body has none either.
- **Fix:** a message that follows a change in a body fails if that body is undone. The socket closes, or the poll gets a 500. One that follows no change still leaves.
- **Cost:** a body that writes, sends "declined" and throws now closes that socket. Send it after the body.
- **Test:** `EventsIT.aResultFailsIfItFollowsWritesThatAreUndone`.
