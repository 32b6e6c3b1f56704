# Seeing the backlogs

## The problem

A booking service wrote its SQL rows through `heap.executor`. With the database down, no metric or line of `status` showed the tasks piling up.
A task that threw left one line in some node's log, and its page was then dropped. Nothing counted sessions, or showed that their expiry had stopped.

## Who counts

Only the chosen options were built. The sizes are arithmetic, for 200 nodes and 8 stripes.

| Option | Verdict |
|---|---|
| Counters in the agenda | Every `schedule` and run would write one hot object, which pages exist to avoid |
| Every node reads all due pages at each scrape | Each node fills a page on each stripe, so 1,600 pages and up to 400,000 jobs, fetched by 200 nodes |
| One node counts, and saves the result | It shows nothing when no node runs the executor, which is the worst backlog |
| **The command reads the saved pages and jobs** | Exact, and needs no node. It sends 32 questions in each round trip, and reads no job that is not due |
| **A node reports its own claim from memory, and samples the rest** | A healthy executor costs a scrape no message. With pages 2 s late, a node reads the agenda and 16 pages |

With 100,000 due tasks on two stripes with TLS, the command took 17 s, 10 s of it on a processor, in one run on an overloaded machine. It counted all of them, and later all 2,000 that threw.

The price of the last is two series, one to add up and one to take the maximum of.

## Failures

Saving the record in the failing task's batch would be exact. But when a database is down every task fails, and all would queue for one lock, on one stripe.
So a node saves its count and last 20 lines once a second, on a thread of its own, and may lose that second. The counter in its metrics has them all.

## Expiry

Reading the timetable on every node would have 200 nodes follow the buckets that each new page changes. The node that sweeps already reads them, so it reports the earliest time that it has not settled.
A node that has given up the job, because its listeners are stuck, goes on reporting: otherwise the lag would read 0 just when all nodes have given up.

## Scrapes in an outage

A gauge that reads the heap would block for the node's whole time limit, and take the node's other metrics with it. So it reads on another thread.
The first draft gave NaN after half a second, which would have hidden any backlog on a node too busy to answer in that time. Now a slow reading serves the next scrape.
