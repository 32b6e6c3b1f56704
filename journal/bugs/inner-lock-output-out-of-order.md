# Lines printed under a shipped section's inner lock came out of order

- **Found by:** a model, while fixing [the order of the section's own lock](shipped-output-out-of-order.md).
- **Showed:** `synchronized (window) { synchronized (till) { log.info("ticket {}", till.sold++); } }` was shipped. Another thread of its caller's node took the till, and printed a higher number first.
- **Cause:** an answer did not name the inner locks, so its caller lined up only at the window.
- **Fix:** the receipt of a section that prints names them, and the caller joins each one's line. That part is sent from [level 2](../decisions/levels.md#level-2) on.
- **Cost:** about 9 bytes for each inner lock of a section that prints. Other threads of the caller's node wait at those locks until it has printed.
- **Test:** `LoggingIT.eachTicketIsLoggedOnce_andInTheLocksOrder`.

## The rest of it

Three orders were still missed. One rule now covers them: a section that prints follows every lock of the program's that it takes (`LineOrder`).

| Missed | Now |
|---|---|
| A line from before the inner lock was taken | That lock's next holder waits for it too |
| A line from after it was left could pass one of that lock's earlier sections | It joins that lock's line, if anybody is in it. Otherwise it bars nothing, as [inner-lock-print-deadlock](inner-lock-print-deadlock.md) requires |
| An inner lock on another stripe, whose grant can reach the node before the answer does | The section runs in place |

Two other ways to keep the last one shipped were not built. The holder could keep the inner lock until the caller has printed, but then a paused caller stalls it.
The caller's node could admit no grant from another stripe while such a call is open, but then one stripe's outage stops the others.

- **Cost:** on several stripes, a hot section that both logs and takes a monitor or lock of another stripe moves its lock, and the node's advice names it. Locks that its caller holds do not count. Nor do atomics and concurrent maps, unless it prints inside their function.
- **`BlockedPrinters` stays,** since a printer still bars its locks on its own node.
- **Tests:** four in `StripeCallScenariosTest`, from `anInnerLockAdmitsNobodyUntilItsSectionsCallerHasPrinted` on.
