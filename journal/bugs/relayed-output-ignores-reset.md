# Output that is held back survives a reset (open)

- **Found by:** an independent, model-run test of the fix of `event-confirms-unsaved-cart`.
- **Shows:** a task of a request with unsaved changes prints "draft" to another response, resets it and prints "final". The client gets both. That fix caused it.
- **Cause:** `ResponseGate.clear` does not empty what `Relay` holds.
- **State:** no fix has been tried, and the repository has no test of it yet.
