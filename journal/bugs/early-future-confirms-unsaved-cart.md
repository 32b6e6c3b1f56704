# A future that was completed early confirmed an unsaved change (open)

- **Found** by an independent, model-run test of the clients and connectors. 45bfa442 has it too.
- **Showed:** a long poll had registered a `CompletableFuture`, and had yet to return it. Another request added to its cart, completed the future and went on working.
  The poll's client got "added". The node was killed, and the cart was empty.
- **Cause:** `EarlyResults` hears only of calls on a `DeferredResult`. For a future that is already complete, Spring makes that call on the poll's own thread, so nothing follows the completer's request.
- **No fix was tried.** It needs a hook at each completion of a future by a request's thread, and the owed save must pass to all stages that are derived from it. That touches every future of a web application.
- **Until then:** call `response.flushBuffer()` before completing the future, or use a `DeferredResult`.
- **Test:** `EventsIT.soDoesAFutureThatIsCompletedBeforeItsControllerReturns` is expected to fail.
