# An outage kept an object of a healthy stripe from changing, because a speculation had read it

- **Found by:** an independent, model-run test of the node. The release has it too.
- **Showed:** `synchronized (seats) { seats.takings += fare.price; }`, with the seats on stripe 1 and the fare on stripe 0. Stripe 1 was paused, and a change of the fare stalled for the whole time limit.
- **Cause:** the speculation's part on stripe 0 reserved what it had read, and only stripe 1 could decide it.
- **Options:** stripe 0 could vouch for the fare up to a stamp, which is a new commit protocol. Objects that the thread's outer lock guards could still be reserved, but a program may change those with no lock. Neither was built.
- **Fix:** a section does not speculate if it reads an object on another stripe which its batch does not change.
- **Cost:** on several stripes such a section is shipped, which takes five round trips, in place of two and two saves. One that shared the object with other sections was mostly shipped already.
  Nodes of the earlier release still send such parts, and stripes still reserve for them.
- **Test:** `StripeSpeculationScenariosTest.whatASectionOnlyReadsCanChangeWhileItsLocksStripeIsSilent`. The story about the reservation is now played by `SpeculationSabotageTest`, with the new rule cut out of the node.
