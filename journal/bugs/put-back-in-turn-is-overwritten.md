# Putting the latest directories back one server at a time overwrote them (remedy corrected)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** all three servers ran on older directories by mistake, and took writes. The operator followed the message, "put back the servers' latest data", one server at a time. Each took a snapshot of the wrong history.
- **Cause:** both histories have the same view numbers, so a mirror can tell them apart only while the wrong one is shorter. Three rolled-back disks are outside the promise, but the remedy led into the loss.
- **Fix:** the three messages and the manual say to stop all the stripe's servers first.
- **Not built:** a random name for each view, which would let a mirror refuse. That changes every block's format.
- **Test:** `RollbackIT` checks the message.
