# A thread named `oneheap-…` missed its parent's writes

`thread-name-hides-writes`. A block wrote a field, and started and joined a thread named `oneheap-exporter-1`, which read the old value.

The node's own threads must be no tasks of whichever block starts them, and it knew them by that prefix. They have a type now, `NodeThread`.
The agent's and the network's threads need none, since they start before the node has joined.

`TasksIT` runs its tasks on a thread of such a name too.
