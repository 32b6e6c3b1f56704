# In an outage, the release of a lost permit returned

- **Found** by an independent, model-run reading of the manual. A node that was cut off lost its permit to another, and its `release` returned normally after the timeout.
- **Cause:** `PermitLedger.giveBack` dropped every failure, and told of a loss only if the node had heard of its expiry.
- **Fix:** a release that no server confirms throws `OutcomeUnknownException`. The node still saves it when it can.
- **Test:** `OutageIT.aPermitsReleaseThatNoServerConfirmsThrows_andIsSavedLater`. The check of the promises no longer leaves such holds out.
- **Cost:** it also throws if the servers were only down, and the permit was never lost. The node cannot tell those apart.
