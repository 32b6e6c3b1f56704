# A second factor that was marked inside an older attribute moved

**Found by** an independent, model-run reading of the manual and the journal.

**How it showed.** A login checked a code, and set a flag in an object that the session already had. The older cookie and the password alone then got that object.

**The cause.** [The recovery](crashed-login-loses-cart.md) left behind only the attributes that the login had added, or given another plain value.

**The fix.** Before each of the login's batches, the node walks from each attribute through what it has cached. One that leads to an object which that batch changes stays behind, and so does one that is replaced. The note is in the same batch.
Comparing digests was reasoned and dropped: a cart may lead to a train that others change all the time, and would then never move.

**The cost.** A walk of up to 4,096 cached objects for each attribute at a first login, which was not timed. If the answer is lost, a cart that the login itself has changed is lost too. So `aNodeThatDiesDuringARepeatedLoginLeavesTheCartToo` now has its login save by a look-up, and not by taking a seat.

**What is left.** A mark that another thread or request makes through its own reference to the object, under that object's lock, still moves until the new id is used.

**The test.** `LostLoginsIT.norOneThatItHasMarkedInAnOlderAttribute`. The case passed, and was deleted. `norOneThatATaskHasMarked` is expected to fail.
