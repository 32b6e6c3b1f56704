# A failover made a free lock seem busy

**Found** by an independent, model-run test of the clients. When the active fell silent, timed calls of `heap.atomically` threw `LockBusyException`, though no other thread had ever wanted their locks.

**Cause.** Any offer that came back late and unrun threw. That included one which a failover had declined, and one that had only become a request for a cold lock.

**Fix.** A late offer throws only if it was handed back from the lock's line, was called off, or had waited behind its lock's other callers. After any other, the thread takes the lock unless that is in use.
Trying the lock after every late offer was not built, since each refusal would recall an overloaded lock.

**Cost.** After a failover or a move, late callers of a hot lock each ask for it once.

**Test.** `verification/cases/fixed/free-lock-called-busy`.
