# A stripe on older directories had the others free live data (fixed, unless neither another stripe nor a running node had heard of the difference)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** one of two stripes ran for 30 s on directories from before a move. A garbage cycle freed the other stripe's entries of the maps that it lacked. Back on its latest directories, 28 of 400 entries were gone.
- **Cause:** only nodes remembered how far a stripe had got. The other stripes saved one bit.
- **Fix:** each active saves the era and stamp of every other stripe's last change, and shows them in its hello. A stripe whose history lacks them answers that it does not serve, so it is left out of cycles, and turns nodes away.
  `status`, `backup`, `verify` and `restore` fail. `recover` clears what was saved.
  The era is that of the last change, not the current one. So a detour on which nothing was written never makes the right directories look wrong.
- **Test:** `OlderDirectoryTest`, and `StripeSetupIT.statusFailsForAStripeOnAnOlderDirectory_untilTheLossIsAccepted`.
- **Cost:** a record of about 20 bytes every 0.4 s for each other stripe that is busy. A server that starts as the active waits up to 3 s for a stripe that is down.
  Copies of running servers' disks, taken at different times for different stripes, now need `recover`.
- **First try:** leases ran during that wait, so sound nodes expired in 5 of 3,500 simulated seeds, such as 5529 on two stripes. They now stand still while a stripe turns nodes away.
- **Not chosen:** waiting for every other stripe without a limit. After a power cut, one stripe that stayed down would then keep all the others from serving.
- **Limit:** nobody can tell while every stripe that saw more is down, or if the copy lacks only the last 0.4 s of an era. The last release saved no progress, so its copies are told only if they are empty.
- **Why that stays:** a stripe that is down is no danger, since no cycle runs without it, and it shows its progress first. But one batch on stripe 0 alone can link an object of stripe 1, and stripe 1 gets no message.
  If stripe 0 then starts on a copy from before that batch, every disk in use is as it would be had the node died before sending it. In that case the object is garbage, so a rule that keeps it in the other keeps garbage too.
  Saving progress before each verdict, as was proposed, saves only what was heard. Only a witness on another stripe for every batch would tell them apart, and then no stripe could serve alone.
  `OlderDirectoryTest.norDoesItIfTheCopyLacksOnlyTheLastInstant` is expected to fail.

## Nodes as witnesses

That argument leaves out the node, which does witness every batch. And the gap is not always 0.4 s: while stripes are cut off from each other, or one is down, it grows without bound.

- **Showed:** the old stripe rejected such a node, and told the operator to put the latest data back. A grace later, the others freed what only that data linked.
- **Fix:** on several stripes, each such rejection restarts the grace. A rejected node keeps calling, so nothing is freed until the data is back, or the node is ended to accept the loss. No message or record is new.
- **Cost:** a rejected node that is left running keeps all garbage. Its error and the server's log say so.
- **Test:** `NodeAsWitnessTest`.
- **Still open** if every node that saw the lost changes has ended too. Nothing that runs then knows of them.
- **Not chosen:** freeing nothing after a whole stripe's restart until it has saved a change. New nodes write at once, so it would protect only an idle heap, which would then keep its garbage after every power cut.

## A second reading

A second, model-run reading found no proof that this cannot be fixed, since garbage need not be freed soon. After a whole stripe's restart, older objects could be kept until an operator confirms the directories. That is untried.

It was weighed again, and not built. Compare a stripe that restarts on its own disks, where the linking batch was never sent, with one that restarts on a copy from before that batch. They look alike until the newer disks come back, which may be at any time.
So a rule that keeps the object in the second keeps it in the first, with no limit of time or room. After an ordinary power cut a full store would then stay full until an operator came, which breaks `freed` and `recovering` under a fault that the promises cover, to guard against one that they exclude.
A rule that gives way when room is short, or after some time, loses the object all the same, only later.
