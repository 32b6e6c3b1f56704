# Half an hour at the peak, on many machines

## The questions

They were written before the machines were borrowed. One machine cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets.
[The last run](four-stripes-at-the-peak.md) led to [spaced frames](../decisions/full-networks.md), [cheaper check-ins](../decisions/check-ins.md#cheaper-claims), [bounded replays](../decisions/restarts.md), and new rules for when the active's role moves.

1. Do four stripes now serve 137,000 `day` requests a second?
2. In 30 minutes with no fault, does an active change, does a call take over 1 s, and do the stores level off? Do the actives stay through the audit?
3. What do callers see when an active is killed, and when its machine is cut off?
4. How soon is a restarted server in step, and what do the more frequent snapshots cost?

The smallest cluster for that has 25 machines for the nodes and 12 for the servers, all of 8 cores.
