# A removed stripe that is added again never served or left (fixed)

Found by a model, in a sweep of the simulator. It was a stall: the stripe owns nothing, so nothing is lost.

**How it showed.** At 91740197, the simulator's seed 2022 on two stripes waits in vain for one list of stripes. At the end, stripes 0 and 1 have edition 8, which lists stripe 2 as being removed.
Stripe 2 has edition 3, which lacks it. Seed 2883800000282 on three stripes ends alike, after its old active was paused.

**The cause.** Stripe 2 was added and removed while its old active was cut off. That server still said that it awaited adding, so the operator added the same id again.

1. Stripe 0 keeps no ids of removed stripes, so `StripeEdits.edit` accepted the order. Only the command checks, by asking the stripe.
2. The stripe had saved its removal, after which `StripeEdits.adopt` takes no list. So it never serves.
3. A removal waits until the last stripe releases itself in the present edition. So it never leaves.

Nodes still read and write, and so do new ones. But a new node never has every lease. By reading, no garbage is freed and no stripe can be added, since both wait for `OtherStripes.allAgree`.

**Can the command do it?** The simulated operator asks one server, and `oneheap stripes add` needs all three in step, so it would have refused in this seed.
But by reading, `StripeChanges.add` takes a stripe that has not yet heard of its removal for one whose adding has just been saved, and gives the same order.
The stall follows if the stripe saves its removal before it hears of the next list. That needs an operator who reuses the removed directories, against what `stripes remove` prints. It has not been seen on real servers.

**A wrong guess.** Cutting the stripe off from its removal until after the second order does not stall. It then saves the newer list, serves, and takes partitions.

| Fix | Result |
|---|---|
| Let a removed stripe adopt a later list that names it: drop `logged == 0` in `adopt` | Tried: the test and seed 2022 pass. Not swept, and it revives a stripe whose directories the operator was told to delete |
| Make the command refuse a stripe whose list is older than stripe 0's | Not tried. It leaves the deposed active |
| Keep removed ids in `StripeList`, as it keeps former addresses | Not tried. It changes the list's encoding, which nodes read too |
| **Note the ids that leave the list as it is applied, and refuse them in `StripeEdits.edit`** | Chosen, since stripe 0 alone knows for sure |

**Cost.** Eight bytes for each, after the list in a snapshot. They are written from [level 2](../decisions/levels.md#level-2) on, so below it a server that loads a snapshot forgets them.

**Tests.** `GrowthScenariosTest.aRemovedStripeThatIsAddedAgainDoesNotStayListedForGood` and `SavedStateTest.aSnapshotKeepsWhichStripesWereRemoved_fromLevelTwoOn`.
