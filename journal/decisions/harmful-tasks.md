# Tasks that harm their nodes

Only the chosen options were built. The others lost on paper.

## A task that ends its JVM

**Problem.** [One task ended eight nodes in 33 s](../bugs/task-kills-every-node.md). Every bound on repeats was in the memory of the node that died.

| What is counted | Why not, or why |
|---|---|
| Every start, in the job | A second batch for every task, to guard against a rare one |
| A page's lapsed claims | It would fail the other 249 tasks of the page |
| The starts on a page whose claim has lapsed | Chosen. The first death is not counted, and costs nothing in advance |

| Where the lapse is kept | Why not, or why |
|---|---|
| A set in the agenda | An older node would drop the page and leave the entry, which keeps the page for good |
| A new component of the ticket | It changes a record that older nodes read and write |
| A time before all others in the ticket | Chosen. Every release reads it as "look now", and it goes with the ticket |

| Which runs go alone | Why not, or why |
|---|---|
| All on such a page | After one plain crash, 64 long tasks would run in turn |
| Only a run's last start, and only apart from other last starts | Chosen. Tasks that were beside the harmful one at three deaths each get a turn without it |

An innocent run can still fail: on its last start, its node may die of something else. A rolling deploy would do that to a long task, so an orderly exit takes its starts back.

## Tasks that no node can read

**Problem.** [They cost two locks each, every 3 s](../bugs/unreadable-tasks-spin.md).

| Option | Why not, or why |
|---|---|
| The page rests ever longer, in its ticket | A node of the new release would wait as long, and must win the page from many old ones |
| A node claims no page that it remembers | The agenda would always show due work, so every node would take its lock at each tick |
| A node claims it, and gives it back without a look | Chosen. The cost is by the page and not by the task, and a node that can read them gets them as soon as before |
