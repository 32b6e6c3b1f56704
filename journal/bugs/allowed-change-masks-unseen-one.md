# A node's own batch hid another node's change from the check

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** After a failover, a getter read a counter in an old moment, and its increment overwrote one that another node had made under another lock.

**Cause.** The check skipped its comparison with the old version if the slot had any dated change, taking that for the last. Here it was the node's own earlier batch.
The other node's change had no date, since the node had stopped following the object.

**Fix.** The node notes when it saves a change to an object of which it has no version to compare the next with, and then asks the stripe what came after that change.
A check-in also keeps the version of each object that has a dated change. Making the comparison instead was tried: on a node whose cache was evicting, it refused sections over their own earlier writes.

**Test.** `MaskedChangeScenariosTest`.
