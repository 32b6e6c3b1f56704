# Shipping the code that people write

[The Javadoc](../../client/agent/src/main/java/io/oneheap/agent/shipping/package-info.java) has the rules. [The first design](shipping.md) shipped only sections that use shared objects and values.

## The problem

A shipped section serves 50,000 a second, and one whose lock must move 1,000 to 4,000. A Spring service that followed the manual's recipe for holds served 137 to 326 on one train.
Reading that service, the example shop and `shop` gave these reasons. Each hold had several, so ending one alone gained nothing.

| The hold | Recipe | `shop` | Example shop | The service | Now |
|---|---|---|---|---|---|
| Is a lambda in `atomically` | x | x | x | x | Ships |
| Schedules or cancels a task | x | x | x | x | Ships |
| Uses its service's final fields | | x | x | x | Ships |
| Uses a field that is set after construction | | | | x | Ships |
| Leaves a task that takes the train's lock when it falls due | x | x | x | x | Ships, unless the task uses a static |
| Changes and stores an object that was made just before | | | x | x | Stays. The example now makes it inside |
| Uses a Spring proxy | | | x | | Stays. The example now unwraps it |
| Writes a node's own journal | | half | | | Stays, as the workload intends |

An earlier trial had shipped a record as the body, which took a realistic section from about 850 to 2,600 a second. It could not ship a lambda, and sent back every body that threw.

## Decisions

The rejected options were reasoned about, and not built.

| Question | Choice | Rejected |
|---|---|---|
| How does a lambda travel? | A maker of its own, named by what the lambda calls. It is cut out after all other passes, so no analysis sees a change | The makers of comparators: every `Runnable` would become storable, with its fingerprint in the heap for good |
| How is a body atomic on the holder? | It is already: a call is saved or undone whole. One that throws is answered as if it had only read | Marks copy the whole run for each call. Sending it back moves the lock for each "sold out" |
| Two listed locks | The caller takes those that come before the hot one, and the holder the later ones, for which it never waits | Taking all others on the caller breaks the order, and a cold offer is a request that waits for ever |
| How does a service travel? | As a *sketch* that has the fields which the site has been seen to read. A trap teaches the caller each one | Sending all that can travel makes each call large. A static analysis stops at the first call on another bean |
| What guards a sketch's fields? | A handle with no id, so the accessors take the path that they have for shared objects | A guard on every field, which all code would pay for. Leaving fields null lets `if (x != null)` go wrong silently |
| Fields that are not final | A writer raised a shared flag, which the holder read last. It now [withdraws the offer](../bugs/shipped-input-changes-meanwhile.md) | Making the writer wait for the offer deadlocks if it holds the hot lock. A check after the answer is too late |
| Where is a task filed? | On the holder's own page, in the run's batch | The caller's page would have to move, or be filed in a second batch |
| Which lock does a task need? | One that earlier runs of its class took, at most two final fields away | Holding the job's monitor on the caller while it waits deadlocks with a cancel under the train's lock |

Without the flag, `ShippedBodiesIT` reads a service's old field beside a basket that was changed after it.

## Measured

`./oneheap bench holds --threads 50 --seconds 5 --warm-up 15 --server-cpus 0-7 --node-cpus 8-31`, 8 nodes, on a quiet machine with 32 cores. The runs alternated, and every audit passed.
A request is a hold and its release. The later commit also has other work on queues, the cache and the active.

| | fce05473 | 74a69f5f |
|---|---|---|
| Holds a second | 1,368; 1,440; 1,194 | 12,706; 12,398; 7,336 |
| p99, ms | 713; 705; 733 | 99; 157; 385 |
| Holds that fall due after 5 s | 524; 559; 509 | 1,461; **210**; 1,601 |

The 7,336 began at 14,417 and fell to 3,150 as the lock changed hands, which fits a holder that has not compiled the body. So two runs of three reached 10,000, with 24 cores for the nodes and no expiry due. [A later commit on 12 cores](../measurements/hot-locks-and-two-stages.md) gave 6,044, 5,355 and 549, so the target does not count as met.

Each change by itself, in single runs of 3 nodes and the servers on 4 busy cores without C2. Times there vary twofold.

| Change | Holds a second | Hand-offs a second |
|---|---|---|
| Bodies, sketches and `schedule` ship | 1,650 to 1,900 | 15 to 21 |
| A lock rests from speculation while bodies ship | 2,570 | 16 |
| A page comes with its lock, and the next is made ahead | 4,080 | 0 |
| *With holds that fall due after 5 s:* | | |
| Tasks in place | 86 | |
| Tasks ship | 240 | |
| And the pages above, and no job's lock is fetched by its worker | 690; 1,920 | |
| *The same on 5 nodes:* before and after overlapping traps count once, and tasks are judged by processor time | 263, then 1,500 and 1,330 | |

Fields that are not final were not timed, since no workload has any.

The floor is the holder's one thread. `hot` ships about 50,000 sections a second, and a request here has two, so 25,000. In a profile without C2, `schedule` was half of a body's time,
and waiting for the node's mutex a third. A due task adds a third section, which is set aside once for its job's lock.

## Wrong guesses

- **That the hold was the whole recipe.** Each hold leaves a task, and each task took the train's lock in place. No benchmark let one fall due. When they did, the rate fell from 1,900 to 86.
- **That a page's lock would be at hand.** A new page had no grant. All waiting calls were set aside for that one lock, got it one save at a time, gave up, and moved the train's lock.
- **That claiming the page changed nothing else.** The agenda's lock was then an inner one, and was left without publishing, so a `schedule` could be refused. 29dd253b mends that.
- **That three traps in a row mean a site cannot ship.** Forty threads met one class that a fresh holder had not initialised. That counted as forty, so each node skipped 1,024 offers, for most of a minute.
  It fits the run of 210, and was seen in one of 263.
- **That a quick task is quick in place.** On a moving lock it mostly waits, so its class might never be learnt.
- **That a shipped section can lock an object that it has just made.** Such a lock had no grant yet, and always trapped.

## Naming the right line

`hot-locks` never looked at `atomically`, so the sample went to whichever section came next, often a synchronized method inside the body. It also kept every site for good, and so named lines that no longer ran.
It now names the method that wrote the body, even behind a helper, forgets a site after a minute, and prefers sites with a cause. It advises `@Delegated` only outside `atomically`.

## What a second reading found

About 40 more ordinary bodies ran both shipped and in place, on real processes. Four kinds differed, and each now has a case in `ShippedBodiesIT`.

| What went wrong | Now | Passed over |
|---|---|---|
| Another thread shared an input while its offer waited. The body saw that thread's list, but `contains(input)` was false. Whole copies had this before sketches did | Sharing raises the offer's flag. A whole record needs none, as `==` between its copy and a shared record of its class traps | A trap when the body reaches a shared object of the input's class: a miss in a hash table reaches none |
| Once one instance of a class had gone as a sketch, so did an immutable constant of it. That then differed from the stored one | A constant always goes by its name | |
| `shutdown` and `awaitTermination` returned before a submitted task had run, as it lay on the holder's page | A section that schedules a task due within 3 s stays in place, and so moves its lock | The answer could name such jobs, for the caller's workers. That was [built later](homes-of-hot-locks.md) |
| A holder in another namespace used its own executor of the same name | The name includes the namespace | |

The cost of the wider flag was not measured. An object's first offer takes the sharing lock once, and every such offer has the holder read the flag.

## What is left

- **An object that is made before the body, and stored by it.** Sharing it first shows if the body then stores nothing: a later write with no lock would throw.
  It could be made unshared again, if the holder trapped whenever a saved body had not stored it. But another thread may use it meanwhile, and only an escape analysis could rule that out.
- An unshared list or array as an input, a volatile field, an executor in a static field, and a proxy.
- Many calls that lack the same inner lock still queue for it one by one.
- A periodic task, or a `Callable`, runs in place.
