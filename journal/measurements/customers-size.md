# The customer's size, on many machines

## The questions

One machine of 32 cores cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets. So these need many machines.

1. Do 200 nodes hold 150,000 acquisitions a second of `day` over 3 million sessions, with TLS, for 10 minutes? On how many stripes, and what limits them?
2. How does that compare with the skeleton of the design, and with Hazelcast, on the same machines?
3. What do callers see at that load when an active loses power, is cut off or has a slow disk, when an empty mirror catches up, and when a machine of nodes is lost?
4. What do `hot` and `fanout` do with 200 nodes, and a failover with 1,000?

The smallest cluster for that has 20 machines for the nodes, by their memory, and 12 for the servers, by their disks. All have 8 cores.
It is borrowed twice: early, to find what limits it, and again for the final code.
