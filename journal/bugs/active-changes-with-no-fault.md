# A healthy active gave up its role

**Found** by a model, in the run at [the customer's size](../measurements/customers-size.md), whose hosts withheld processor time. Each change stalled callers for up to 2 s.

## After stalls that had ended

- **Showed:** on real servers, three pauses of 200 ms within 1.4 s moved the role in three tries of three.
- **Cause:** the average delay outlasts a stall by a second, and that time counted as slowness. So the active handed over once it was well again.
- **Fix:** it hands over only just after something has been late again. The role then stayed in three tries of three, and eight pauses still moved it.
- **Cost:** a sick active stays until its next stall, or about 0.1 s longer if it is steadily slow.
- **Tests:** `SlowActiveTest.anActiveWhoseStallsHaveEndedStays` and `oneWhoseStallsGoOnHandsOver`.

## As the last node left

- **Showed:** at the end of [a long run](garbage-lags-at-peak.md), all three actives yielded since "nodes reach a mirror, and not it". None had changed in its 35 minutes on full cores.
- **Cause:** the active closes the connection of a node that leaves. A large node is slow to close the others, and a mirror counts it for 1.5 s more.
- **Fix:** the active counts itself as reached for that long after a node has left.
- **Cost:** an active that loses all its other nodes just then yields up to 1.5 s later.
- **Test:** `ConnectionsTest.theActiveStaysThoughItsLastNodeLeavesItBeforeTheMirrors`.

## Bursts that slow whichever server is active

- **Showed:** with no rise in load, each burst moved the role once, if 10 s of calm lay between them. At 200 nodes the role moved seven times in ten minutes, six of them for answers that were 10 to 30 ms late.
- **Cause:** a successor forgot, once its trial was over, that it had been just as slow.
- **Fix:** a successor that was slow for 2 s or more on trial has shown that handing over does not pay. It waits longer next time, by twice that spell, and forgets over minutes.
- **Cost:** one that sat through 5 s and then falls sick is replaced after about 12 s, and not 2. The first burst still moves the role once.
- **Tests:** `SlowActiveTest.burstsThatSlowWhicheverServerIsActiveMoveTheRoleOnlyOnce` and `aSuccessorThatSatThroughABurstStillHandsOverIfItFallsSick`. It has not run on many machines.

| Remedy that was not built | Why not |
|---|---|
| Wait until the delay has cost callers as much as a switchover would | At 1.5 s for that, a delay of 40 ms would be borne for 28 s. The promise is 2 s |
| A successor that was slow too keeps the role for minutes | Under load every successor is slow at first, so one that then fell sick would stay |

## Two actives on one machine

- **Showed:** after a failover at 200 nodes, the heap served 120,000 to 150,000 requests a second while two actives shared a machine, and 210,000 otherwise.
- **Cause:** between equal logs an election took the first server on the list, which is the next stripe's preferred one. A slow active chose in the same way.
- **Fix:** both take the server whose machine fewer other stripes prefer. The layout of `init` stays: with two servers on a machine, each three machines have one that no stripe prefers.
- **That fix worked only on an idle stripe.** One mirror gets the log in bulk, up to 5 ms late, so under load the other has the longer log and wins. At first that is the mirror with the lower index: the very one to avoid.
  This may be why [a heap served too little](../measurements/four-stripes-at-the-peak.md) for just as long as a machine was cut off. The rate fits, but that run did not record where the successor was.
- **Second fix:** the better placed mirror always gets each block at once. If it is as quick as the other, it soon gets ahead, and the other goes back to bulk. If it is slower, both get every block, which costs the active one more message each.
  In simulated kills and cut-offs at 150 to 500 records a second, that mirror won 238 of 240 elections, against 168 before.
- **Left:** if the other log is longer all the same, the role stays there until the preferred server is back. Handing on before serving would put the list of holders in doubt, since that view would not have written it.
- **Tests:** `LayoutTest.anElectionPassesOverAMachineThatHasAnotherStripesActive` and `anElectionDoesSoInTheMidstOfWorkToo`.

## Nodes that read in bulk

- **Showed:** in [a run of 200 nodes](../measurements/four-stripes-at-the-peak.md), no active changed under load. As the audit read 34 GiB, all eight handed over, because nodes complained that their links stalled.
- **Cause:** bulk answers fill the active's network, while the mirrors' idle ones answer at once. The rule on more load than ever carried does not help once the server has moved as many bytes in a smoother stream.
  The simulator shows it with 32 readers behind a link of 16 MiB/s, with a short queue and with a long one. That the real run failed in this way is inferred.
- **Fix:** complaints and late answers do not count while over 4 MB a second pass beyond 4 KB for each batch, nor do complaints for 3 s more. The rule is the server's, since a full link also stalls the nodes that ask for little.
- **Cost:** while the bulk lasts, an active with a bad link or a starved processor stays, unless it falls silent. So does one whose ordinary traffic is that bulky. A slow disk counts as before. Links of under 4 MB a second gain nothing.
- **Tests:** `LossyLinkScenariosTest.nothingMovesWhileTheLinkIsOnlyFullOfAnswers` and `anActiveThatLosesPacketsHandsOverSoonAfterBulkReads`.
  `bulkReadsDoNotShieldAnActiveThatIsSickItself` has a frozen one, or one with a slow or stuck disk, replaced within 5 s. In the same story, one whose link was 40 ms slower stayed.
- **Wrong guess:** any full link would show it. A first story went straight to full speed, and the old rule excused that.

| Remedy that was not built | Why not |
|---|---|
| Excuse only the node that gets the bulk | Its neighbours lose packets in the same queue |
| Excuse large frames | The audit reads one session at a time, as a visitor does |

## The role's return under load

- **Showed:** in the same run, each return to the preferred server stalled callers nearly as long as the failover had. The active handed back whether or not it shared a machine.
- **Fix:** a busy active hands back only while another stripe's active is on its machine, which it knows from its links. Otherwise it waits for 5 s of light load.
- **Cost:** a heap whose load is never light keeps its actives where failovers have put them, one to a machine.
- **Tests:** `LayoutTest.aBusyActiveThatHasItsMachineToItselfHandsBackOnlyOnceTheLoadIsLight` and `aBusyActiveThatSharesItsMachineWithAnotherHandsBack`.

## Starved hosts

- **Showed:** in [30 minutes on overloaded hosts](../measurements/half-an-hour-at-the-peak.md), eight stripes changed their actives 31 times. Each active was starved or had a slow disk, but many successors fared no better.
  A later run of 200 nodes at the peak had three hand-overs in 17 minutes, each after answers that were 14 to 24 ms late. Each cost 9 to 14 s.
- **Cause:** the active bore 2 s of lateness at any size, while a switchover's stall grows with the grants. It is inferred that a host withholds more from a busy machine than from an idle one, so that a mirror looks well until it has the load.
- **Fix:** every reason to hand over now also waits until the delay has cost callers as much as a switchover would, or for a minute. That is the remedy which was turned down above. Its stall is now estimated from the grants, so a small heap keeps its 2 s.
- **Cost:** a large heap bears a sick active for longer: with a million grants on the stripe, 16 s at a delay of 100 ms, and a minute at 25 ms or less. One that falls silent is replaced as soon as before.
- **Left:** a host that starves whichever server is active for over a minute still moves the role once in each such spell. The estimate of 1.25 s for a million grants is from one run at that size.
- **Test:** `SlowActiveTest.withAMillionGrantsShortSpellsMoveNothingButALastingOneDoes`.

## What a mirror's processor would do

The disks can be compared under the same load, since all three write the same log. The processors cannot: a mirror does a fraction of the active's work, and its first hand-over is the only trial. Three measures were worked out on paper, and not built.

| Measure | Why not |
|---|---|
| Blame only the lateness that falls outside the loop's own passes | A starved active under load is always in a pass, so it would never hand over |
| Compare each server's elapsed time with its processor time | Linux seldom preempts a mirror's short passes, so a mirror looks well on the very same cores |
| Keep what a server has learnt on trial once another leads | The role comes back to it only by another hand-over, which begins a new trial |

So a host that starves whichever server is active still moves the role once in each long spell.
