# An interrupt failed a node's first use of a shared atomic (fixed)

- **Found** by an independent, model-run test of the core. The call threw `UnshareableException`, and the interrupt was lost.
- **Cause:** the agent sleeps while another thread is still in the class's old code.
- **Fix:** it waits through an interrupt, and sets the flag again. That costs nothing.
- **Test:** `EarlyClassesIT.thatWaitOutlastsAnInterrupt_andKeepsIt`.
