# The peak on twelve servers

## The questions

They were written before any machine was borrowed. One machine cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets.
[The table of 5a1543a9f](time-at-full-size.md) chose the changes.

1. Do four stripes serve 137,000 `day` requests a second once nodes space their frames, and calm is longer? What does each gain by itself, and what do they cost at a light load?
2. How much of the p99 at a light load is the network's own?
3. With the changes to hot locks and failovers: what do callers see at twice the peak, when an active is killed, and when a partition moves?
4. What is the highest rate on eight stripes?

The smallest cluster for that has 25 machines for the nodes, 12 for the servers and one for the driver, all of 8 cores.
