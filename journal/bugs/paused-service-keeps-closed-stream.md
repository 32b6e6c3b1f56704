# A stripe kept the state of a connection that it had closed (fixed)

- **Found** by the simulator, with seed 5410900003697 on two stripes. A server's memory did not drain.
- **Cause:** a new stripe turns nodes away for a moment when yet another is added. It closed their connections as if its view had ended, and so did not forget their streams and requests.
- **Fix:** a closing connection asks whether the view has ended, and not whether it serves.
- **Test:** `GrowthScenariosTest.aStripeThatPausesItsServiceForgetsTheConnectionsThatItCloses`. It replaced a replay of the seed, which had drifted and passed without the fix.
- **Cost:** none.
