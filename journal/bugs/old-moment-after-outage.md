# A call read a stripe as it was long before the call began

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed, together with `absent-stripe-read-is-old`.

**How it showed.** A node saved a change, and died together with that stripe. Six seconds later a call read a healthy stripe, waited for the absent one, and got 28 where 30 was saved.

**Cause.** The moment opened at a stamp that knew nothing of the absent stripe, was pinned while it waited, and was then served at that stamp.

**Fix.** The active samples its last stamp ten times a second. A moment that opened without its lease says how long ago that was, before it asks for an old version.
If the version was replaced more than a lease before then, the moment is lost, and the read throws. A new active dates all that it inherits as old.
So that a failover does not trip that, such a moment starts no lower than what the node last heard from the absent stripe.

**Cost.** At first a node that joined during a failover could see such an exception, which broke the promise `quiet`, and the simulator's excuse was wide enough to hide that. See [joining-node-loses-moment](joining-node-loses-moment.md).

**Not chosen.** Throwing at every old version from such a stripe needs no message, but fails calls that are recent, in any failover that outlasts a lease.

**Test.** `StripeMomentScenariosTest.aMomentThatOpenedWithoutALeaseNeverShowsWhatWasReplacedLongBefore`.
