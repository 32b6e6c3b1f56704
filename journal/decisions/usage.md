# Counting the heap by root and by class

An operator whose store was filling could not find out with what: `roots` and `object` give no bytes.

| Option | Outcome |
|---|---|
| Counters by type in the store | Not built. It adds work to every batch, and cannot say which root |
| Count while the collector marks | Not built. A mark has no room for a root, and what a batch marks during a cycle comes from no root |
| Count a backup | Not built. It needs the disk and the memory of the whole heap |
| **The command walks, and the actives hand out small pages** | Chosen. Servers keep no state, and their loop is unchanged |

Walking one root after another would give a train to the sessions whose carts mention it. A row for "several roots" would swallow a large map that has two indexes.
So the walk is breadth first from all roots, and the nearest one gets the object.

Each row is one run on 10 million objects, with one server, one writing thread and the command on 3 cores of a shared machine. The writer's times were taken in windows of 2 s.

| The steps that wait | Time | The command's memory | Slowest save during the count |
|---|---|---|---|
| Two array queues, 12 bytes a step | 11 s | Failed with `-Xmx256m`: 8.5 million steps waited at once, and the arrays double | 17 ms |
| Pages of differences between ids | 12 s | Passed with `-Xmx128m` | 23 ms |

Once warm and with no count, the slowest save of a window was 4 to 21 ms. One of 88 ms fell in the window that ended as the second command's JVM was starting.
It has not been timed beside a full load, where each page would wait for a pass of the active's loop.
