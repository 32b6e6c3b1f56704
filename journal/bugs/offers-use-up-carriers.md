# Virtual threads that offered a section kept the lock's holder from running

**Found** by a model while fixing or testing other bugs.

Fixed.

**How it showed.** On JDK 21, `VirtualThreadsIT.tenThousandLockAndLoadOnOneCore` stood still for its 40 s in two runs of six, on a busy machine. 400 virtual threads wanted one hot `ReentrantLock`, whose holder sleeps.

**Cause.** A thread dump showed all 256 carriers kept by threads that waited for the answer to an offer. The threads that had parked for the lock, and so held it or were next, could not get one.

**Fix.** A thread that waits for a call's answer counts among those that keep a carrier for a lock. Past 128 of them, one that holds no lock gives its carrier up.

**Test.** The same, which then passed ten times of ten.
