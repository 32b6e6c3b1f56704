# A message from a block that wrote nothing waited for the end of its request

- **Found by** an independent, model-run test of the clients and connectors.
- **Showed:** a request changed its session, and then broadcast under a room's lock. The message left only at the request's end, even after `flushBuffer`. No release has this.
- **Cause:** the fix of [deferred-result-confirms-unsaved-cart](deferred-result-confirms-unsaved-cart.md) waited for the block's batch, and such a block has none. Only a release ended the wait.
- **Fix:** a request whose block has changed nothing yet saves at once, which splits nothing. Any save now ends the wait.
  An unsaved change to a copy may be the block's, so then the message waits for the request's next save.
- **Cost:** one save, as outside a block.
- **Test:** `EventsIT.aMessageFromABlockThatWritesNothingLeavesBeforeItsRequestEnds`.
