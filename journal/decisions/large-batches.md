# Large batches and objects

## The problem

Three legal inputs hung a node. Each had a simple cause, and none was the size itself.

| Input | Cause | Fix |
|---|---|---|
| Reading 30 MB at 48 Mbit/s | Only whole frames counted as signs of life. The node hung up after 2 s, and asked again for ever. A server did the same to an upload | Both count arriving bytes, and a server answers while a long frame arrives |
| A batch of 2 million objects | They pinned the cache past its bound, so every flush went round it six times. The node also held its mutex for longer than a lease, and took that time for the servers' silence | A trim stops after 65,536 steps. The clock's thread pings for a busy core, for 30 s at most. Silence is counted in ticks |
| 60 MB to servers with `-Xmx128m` | Each active ran out of memory, and the node resent the batch to the next | Each server says what it has room for, and the node refuses more |

My first guess for the 2 million was the servers. Their stacks showed them idle.

A server cannot refuse such a batch itself, since it must hold the frame to read its number. The node also hears from the
mirrors, so it knows the smallest heap of the three.

## What is left

The aim was that no batch stalls other callers for over 100 ms. It is not met. This is the longest small write of another
thread, with three servers of 1 GB on one machine whose load was 20 to 80. Two runs; the first also took the writer's stack every second.

| The batch | Same node, ms | Another node, ms |
|---|---|---|
| One string | 4; 18 | under 6; 10 |
| 10,000 new objects | 78; 64 | 66; 65 |
| 100,000 | 843; 359 | 593; 208 |
| 2 million | 9,783; 16,400 | 4,064; 5,201 |
| An array of 4 MB | 203; 255 | 157; 97 |
| An array of 30 MB | 1,204; 434 | 512; 331 |

| Option | Judgement |
|---|---|
| A lower limit on a batch | It would refuse what released programs do |
| Send new objects ahead in small batches, and link them in the last | The likely answer for many objects, since nothing can see them until then. They must be kept from the collector meanwhile, and a large array needs more. Not built |
| A second connection for large copies | The promises rest on one ordered connection |

Nothing bounds the sum of large batches from several nodes at once.
