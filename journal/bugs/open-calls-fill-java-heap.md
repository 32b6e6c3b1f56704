# Waiting calls filled the active's Java heap

**Found** by a model, in a review of the design, and then shown on real processes. With 10,500 threads that each passed 21 KB to a slow delegated method, two actives in turn ran out of memory.

**Cause.** The active kept each call's arguments until its answer, and bounded only their number for each node. A small call also kept alive the whole frame that it had come in.

**Fix.** Open calls share an eighth of the memory for work in progress, and one lock's take at most half of that. A call that finds no room keeps only its turn. When that comes it is handed back, and its caller sends it again. Arguments are copied out of their frame.

Handing the newest call back at once was the first idea. Its caller would have sent it again in every round trip, and in no order, unless nodes had learnt a new message. Released nodes already do all that this fix needs.

**Cost.** A call past the bound is sent twice. It still takes about 150 bytes while it waits, and a node has at most 4,096.

**Test.** `CallRoomTest`.
