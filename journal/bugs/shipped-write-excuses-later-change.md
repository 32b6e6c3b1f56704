# A shipped write excused a later change, or was taken for another's

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed, together with `shipped-write-refuses-task` and `shipped-write-refused-in-failover`.

**How it showed.** A shipped section saved its caller's write, another node changed that slot under another lock, and the caller's next write overwrote that unrefused.
After a failover the reverse happened: the caller was refused over its own shipped write.

**Cause.** A change counted as the section's own if its invalidation came before the answer. But one invalidation also stands for later changes, and a check-in dates a change late.

**Fix.** The answer's stamp decides. If the node's copy is no newer, the write is the section's own. Otherwise the stripe judges what came after that stamp.
A run of the node's own goes by when it was published, since its result may come after its answers. An unsaved run that names the writer's lock is no conflict: after a failover it may repeat a declined call, and is then refused.
A task also consults its parents' shipped writes.

**Cost.** A section that overwrites its shipped write, on an object that has changed since, runs its next hot section in place.

**Tests.** `AfterShippingScenariosTest`, and the cases `shipped-write-refuses-task` and `shipped-write-refused-in-failover`.
