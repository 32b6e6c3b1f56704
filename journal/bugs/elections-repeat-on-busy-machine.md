# A stripe changes its active several times in a row on an overloaded machine

Fixed: `elections-repeat-on-busy-machine` and `network-blip-deposes-active`.

- **Found** by models acting as checkers of the record, in three runs of one seed on four stripes. Twelve servers and all the nodes shared 32 cores, at loads of about 150, 120 and 60.
- **Shows:** at 17d87d58, stripe 3 changed its active three times in 4.2 s, 40 s after the nodes had started. The first change came with no fault on that stripe, and the others during and just after a mirror's cut.
  Six of 213,662 calls took 9.3 to 12.3 s, against the record's limit of 8 s for a failover. None failed, and nothing was lost.
- **First guess:** starved servers. The logs did not say why an election began, and there were no logs of the collector. Each candidate logs its reason since.
- **A control:** the same seed and its first two faults, with nothing else on the machine, kept `failover` in all 8,167 calls. That is one run.
- **Against that guess:** the same seed broke each time, while a whole deck with another seed did not, at loads of 20 to 90. This seed has its many failovers and a cut mirror first, while the JVMs are still compiling.
- See also [the first sighting](../measurements/check-under-overload.md).

## Causes

- Starved servers had young collections of up to 1.8 s, and a link gave up after 500 ms. `Timing` allowed two free timeouts and forgot one every 2.5 s,
  so eight pauses of 0.7 s, 4 s apart, caused eight elections.
- A network that drops everything for 450 ms is silent for longer, since TCP backs off. All links closed, and the first two servers to meet again held an election. The hand-back undid it 5 s later.

## Options

| Option | Result |
|---|---|
| Double every timeout whenever a peer reconnects as the same process; never stand within 1.5 s of a pause or of having no link | Built first, and it ended both faults. By reading: any long cut of a mirror slows the next failover, so does a stuck disk's yield, every start takes 1.5 s more, and mirrors that pause once a second never stand |
| Learn only from a silence that 2 s would have covered, and only for the links' limit. Wait for a missing server once, and only after having heard nobody | Chosen. Eight pauses cause one election, and a pause of the network none |
| Put every new active on trial, so that it does not hand over as slow | Not built. A trial ends only after 10 prompt seconds, so a server that was elected with a slow disk would keep the role for good. Its successor is on trial, so the cost of leaving this is one switchover |

The Spin model lets any server stand at any time, so both rules only remove runs from it.

**Tests.** In `ViewChangeTest`: `pausesThatComeSecondsApartChangeTheActiveOnce` and `mirrorsThatMeetFirstAfterTheNetworkPausedWaitForTheActive`. Three more bound what the rules cost.
