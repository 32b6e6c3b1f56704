# The peak on four stripes, after the work on failovers

## The questions

They were written before the machines were borrowed. One machine has shown each change by itself. It cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets.

1. Do 12 servers, as four stripes, serve `day` at 150,000 acquisitions a second from 200 nodes with TLS? Earlier runs needed 24. If they do not, what limits them?
2. With no fault, does an active change, does a call take over 1 s, and do the stores level off?
3. What do callers see when an active is killed, and when its machine is cut off, now that check-ins are small and mirrors know the grants?
4. How soon is a restarted server with a full store in step?
5. What is the highest rate, and does the busiest seat map still collapse there?
6. When 200 nodes offer one lock four times what it can serve, does it keep its rate, serve them fairly, and recover?

The smallest cluster for that has 25 machines for the nodes and 12 for the servers, all of 8 cores.
