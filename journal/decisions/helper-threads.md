# Work that a thread hands to other threads

A thread sold 10,000 seats inside `synchronized`, and counted them with `parallelStream`,
`supplyAsync` and a joined thread. One JVM counts 10,000 each time. Here the other threads read the
saved copies, because drafts belong to one thread, and nothing threw. Java orders a hand-over
before the task, so this was a wrong answer and not a data race.

## What a task sees

These were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Publish at each hand-over | Saves half a block whenever a library uses a pool, and breaks `atomically` |
| Throw at a hand-over under a lock | A web request always holds its session's lock, so no controller could use `@Async` |
| Every thread of the node reads all drafts | It is what one JVM does, but ends `clean` and `whole` for every unlocked reader |
| A task gets a copy of the drafts | Each fork pays for all the drafts, and a task misses what the parent writes before a latch |
| A task reads its parent's drafts in place | Chosen. A drafted object is already off the lock-free path, so no fast read changes |

The parent gives up one shortcut: it no longer rewrites its latest draft outside the node's mutex.

## When a task writes

A task that has read drafts must not be saved before them. Otherwise a crash could keep a receipt
and lose the sale.

| Option | Why not, or why |
|---|---|
| Throw on any write by a task | Breaks the common task that is submitted under a lock and takes that lock later |
| Add its writes to the parent's batch | Its release would have to return before they are saved |
| Throw at once if the drafts are unpublished | A task that nobody waits for would fail or not by a race with the parent's closing brace |
| Wait for the parent | Hangs if the parent is waiting for the task, and no hook sees every way to wait |
| Wait 2 s, then throw | Chosen. The first kind of task works, and the second names its remedy |

The 2 s is a judgement. It is counted in the node's ticks, so a pause of the JVM does not use it up.
It runs once for a set of drafts, so a parallel stream fails after 2 s and not after 2 s a task.

Only a read of a changed field counts. By object, a task that read `show.id` would have waited for a
draft of `show.sold`.

## Where the hooks are

| Option | Why not, or why |
|---|---|
| `InheritableThreadLocal` | A pool's thread would keep the parent that happened to start it |
| Wrap tasks where the application submits them | Misses streams and libraries, and changes what `remove` and `shutdownNow` see |
| A field in each task | The JVM cannot add one to a class that is already loaded, and a `Runnable` is any class |
| Weave the JDK's executors, and keep tasks in a weak table | Chosen. Nothing is stored or looked up while no open section has handed over a task |

They are woven at start-up, because a pool's thread never leaves the loop that it began in. The pool
that schedules virtual threads is left out: its tasks are whole threads, and whoever wakes one
submits it. Classes were at first woven as they loaded, but the JVM skips the agent when the stack is
full, so they are all loaded at once.

## Workers behind a queue

A worker that took plain data from an unshared queue at first inherited nothing, since nothing says when its work ends. But nothing
needs to: Java's ordering lasts, so the worker reads the drafts until their section ends.

| Option | Why not, or why |
|---|---|
| Inherit from all who have used the queue | Every worker of a pool would read every open request's drafts |
| End at the worker's next item | A worker that drains ten items would keep only the last one's parent |
| Hook every queue of the JDK | A section with tasks is never shipped, so an asynchronous logger would stop all shipping |
| Hook latches, semaphores and every monitor | Each thread that passes a controller's monitor would read others' drafts, which ends `clean` |
| By item, in the application's queues and at its `notify` | Chosen. The three queues that have no substitute are woven in the JDK |

The next item does end what is left of sections that are over. Otherwise drafts that were dropped long ago would fail the worker's next write.
The tests' own thread that sees no drafts took its work from a queue, and now waits on a semaphore.

## Moments

A call reads one moment, so two more things could go wrong. A parallel stream's threads would each
read their own moment, and add up parts of different batches. And a task's call that had read a
draft would lose the parent's other writes when they were saved, since their stamp is later.

| Option | Why not, or why |
|---|---|
| Every task reads its parent's moment | A task that outlives a snapshot could never write. Programs also use one to write from inside a snapshot |
| Only forks do | Chosen. A fork is a part of its caller's work. The first one fixes the moment's stamp |
| A task starts a new moment when its parent publishes | That is just when a hot lock's next holder writes, so the call would be torn |
| A task keeps its parent's saved changes over its moment | Chosen. A lock's next holder already does. It costs one turn at the mutex as the task begins |

## Cost

JDK 17 on a busy 32-core machine, so only large differences mean anything. Each figure is the range
over three JVMs of the best of 15 rounds.

| | Before | After |
|---|---|---|
| Start-up to `main` | 190-270 ms | 202-250 ms |
| A lock and a read, with no task | 122-140 ns | 118-133 ns |
| Fork and join of an empty task, no lock | 23-24 ns | 24-26 ns |
| A future with one stage, no lock | 31-32 ns | 34-36 ns |
| Fork and join under a lock | 38-49 ns | 560-730 ns |
| A future with one stage under a lock | 59-63 ns | 260-400 ns |
| A parallel stream over drafted objects, for each | 350-380 ns, and wrong | 460-550 ns |

These were taken before calls had moments and before forks shared them.

A serial stream over those objects takes 80-220 ns for each. Reads of drafts take turns at the node's
mutex, so a parallel stream gains only if its own work outweighs them.

## What the tests found

Four older tests started a thread under a lock to show that others cannot see a draft. That thread
is now a task. They make the same checks with a thread that is already running.

A task of an `atomically` body could `get` a key that the body had put in a concurrent map, but did
not meet it when iterating. The scan added drafted buckets only for a thread that was itself in such
a body.
