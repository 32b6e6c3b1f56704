# Output that is held back survives a reset (fixed)

- **Found by:** an independent, model-run test of the fix of `event-confirms-unsaved-cart`.
- **Shows:** a task of a request with unsaved changes prints "draft" to another response, resets it and prints "final". The client gets both. That fix caused it.
- **Cause:** `ResponseGate.clear` does not empty what `Relay` holds.
- **Fix:** `Relay` knows whether what it holds would have committed the response. If so a reset throws, and otherwise it drops those writes. `isCommitted` says the same.
  Output that waits for the request's own thread had the same mistake: it counted as committed, yet a reset did not throw.
- **Cost:** none unless output is held back.
- **Test:** `EventsIT.aResetDropsOutputThatIsHeldBack_orThrows`.
