# A busy node's ping passed its greeting (fixed)

Servers sometimes logged "8 bytes wanted, 1 left" and closed a connection as a node started: three times in a run of 200 nodes, and once on starved cores.
There the node then reached only a mirror, and the active gave up its role.

A greeting begins with 8 fixed bytes, and a ping is 1 byte. A node whose core misses its ticks pings from another thread. That ping waits in the line of writes, and goes to the connections that are open when its turn comes.
A connection was listed for it as soon as its greeting had joined the line, so a ping that was already there went first.

The listing now takes its turn in the same line. `FramesTest` stages that order.
