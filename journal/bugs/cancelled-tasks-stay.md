# Cancelled tasks stayed in the heap until they were due (fixed)

- **Found** by a model-run search for parts that can get stuck.
- **Showed:** 20,000 tasks were scheduled 30 days ahead, and all were cancelled. A minute later the executor's root still reached every `Job`, 2.9 MB. Periodic tasks stayed too.
- **Cause:** `cancel` changes only the job, and a dispatcher looks at a page only once it is due.

| Option | Why not |
|---|---|
| `cancel` clears its line | It would need the page's lock, which a body that is filing there keeps. Old jobs do not know their page |
| The cancelling node tidies later | It may exit first |
| Drop only pages whose jobs have all ended | One waiting task keeps 249 others |
| Set a line to null | 034860e4 expects a job on each line, so it needs a level |
| Every node looks at a random page | The work grows with the number of nodes |
| **One node at a time goes round the later pages** (`Tidying`) | Chosen. The others were not built |

Each line whose run is over is pointed at one such job of its page, which every release skips. A page with no run to come is closed, and its ticket dropped.
The turn is the agenda's guard, which is only tried, and held for one page at a time. So a round that frees nothing writes nothing.

- **Cost:** a round reads each waiting job that is over a minute ahead, at 500 a second for each executor and stripe. So with 3 million on one stripe it takes 100 minutes. It does not rest for a job that it frees.
- **Test:** `CancelledTasksIT`.
