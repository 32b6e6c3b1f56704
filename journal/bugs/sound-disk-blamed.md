# A starved active blamed its disk (fixed)

- **Found** by a model while fixing or testing other bugs.
- **Showed:** on a busy machine `SickServerIT` found "its disk is much slower" in the log of an active that was only being frozen. The hand-over itself was right.
- **Cause:** `SlowActiveDetector` named whichever delay was longer. A starved process hears of its writes late too, so that was a toss-up.
- **Fix:** a slow disk delays no answer to a ping. So late answers are named whenever they are slow in their own right, and at least a quarter of the disk's delay.
  The disk's delay also leaves out the process's own pauses. With them, three equally starved servers moved the role in 41 of 200 simulated minutes, and now in none.
- **Test:** `SlowActiveTest`: one story for each reason, and `noRoleMovesWhenAllThreeAreSlow`, which had passed by the luck of its seed.
