# Lines printed under a shipped section's inner lock came out of order (partly open)

- **Found by:** a model, while fixing [the order of the section's own lock](shipped-output-out-of-order.md).
- **Showed:** `synchronized (window) { synchronized (till) { log.info("ticket {}", till.sold++); } }` was shipped. Another thread of its caller's node took the till, and printed a higher number first.
- **Cause:** an answer did not name the inner locks, so its caller lined up only at the window.
- **Fix:** the receipt of a section that prints names them, and the caller joins each one's line. That part is sent from [level 2](../decisions/levels.md#level-2) on.
- **Cost:** about 9 bytes for each inner lock of a section that prints. Other threads of the caller's node wait at those locks until it has printed.
- **Still open:** an inner lock on another stripe than the section's. Its grant can reach the node before the answer does. Running such a section in place would mend that, and make its hot lock collapse, so it was not built.
- **Tests:** `LoggingIT.eachTicketIsLoggedOnce_andInTheLocksOrder`, and `StripeCallScenariosTest.anInnerLockAdmitsNobodyUntilItsSectionsCallerHasPrinted`. `evenIfTheAnswerIsLate` there is expected to fail.
