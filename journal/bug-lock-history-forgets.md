# The servers forgot a change's locks, and excused it

Partly fixed.

**How it showed.** A section read a counter, another node added one under another lock, and the servers restarted. The section's write under an inner lock was then saved.

**Cause.** A change from before the history began counted as made under the writer's lock.

**Fix.** Such a write is refused if only a lock that was taken after the read could excuse it. Refusing every one failed short, correct sections in the simulator, when a restarted server took over. The rule still refuses a correct section which is open across the restart, and later locks and writes something that changed before it.

**What remains.** A change that has left the exact history is looked up in a hashed table, which excuses a wrong lock more often as it fills.
Refusing there too would fail correct slow requests at full load.

**Tests.** `ForgottenLockScenariosTest`, `LockHistoryTest`.
