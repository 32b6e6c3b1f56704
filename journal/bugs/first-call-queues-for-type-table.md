# Nodes queued for the table of types at a class's first use

**Found** by a model, in `bench day`. When 200 nodes shipped their first sections, the heap served 1,000 to 7,000 requests a second for 5 s.

**Cause.** Every node found the type missing, and queued for the table's write lock. The first added it, but the lock still visited all the others, and readers waited behind them.

**Fix.** A node that waits for that lock looks at the table every 20 ms, and leaves the queue if its type is there. That needs no lock, since nothing is ever removed.

**Cost.** None was found. With round trips of 15 ms, 100 nodes added one type in 145 to 259 ms and 5 write grants, against 1.1 to 1.7 s and 57 to 100. That is five tries each.

**Test.** `RuntimeTest.aNodeStopsWaitingToAddATypeThatAnotherHasAdded`.
