# A run that has left holds its lock through another stripe's outage (open)

- **Found** by a model that compared the manual with the promise that calls which need only other stripes go on.
- **Shows:** a shipped section has its hot lock on one stripe, and its caller's objects on another. That one goes down just after the run has left.
  A later section, whose lock and objects are all on the healthy stripe, does not go on until the other is back. With no run under way, it does.
- **Cause:** the run's part on the healthy stripe is undecided. The absent stripe may have voted for it, so nobody can tell which values the next section must read.
- **Test:** `StripeCallScenariosTest.soItDoesIfARunHadJustLeftForThatStripe` is expected to fail.
- **Left to try:** letting the hot lock's stripe alone decide a run. That changes the commit protocol, and an outage of that stripe would then hold up the callers' objects. No fix has been built.
  Whichever stripe decides, the others cannot tell the outcome while it is down. So that would move the stall, and add a save to each run. A section that runs in place over both stripes holds its lock in the same way.
- **Why no protocol ends the stall:** the run is one batch over stripes A and B, which `whole` saves on both or neither. Take the last message that either needs to learn the outcome, and cut its sender off just before it.
  The other stripe then cannot tell a saved run from a dropped one. Showing the old values could lose a confirmed run, and showing the new ones could show half of a dropped one. So it must hold the run's objects, and the next section reads those.
  A protocol can only choose which stripe waits, or have a third party decide, whose outage then stalls both.
