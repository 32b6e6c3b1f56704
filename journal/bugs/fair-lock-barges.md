# A shared fair lock let threads jump the queue

**Found** by a model, in the search for the bugs of `61f5d626`.

`fair-lock-barges` and `fair-semaphore-starves-node` are fixed by one line for all nodes, in the last section.

## First: on one node

- **Showed:** the thread that unlocked and locked again was served before eight that waited. A reader passed a writer that waited behind another writer.
- **Cause:** a node lets a running thread pass sleeping ones, and did not know that the lock was fair. A second writer waits at the gate, where readers did not see it.
- **Fix:** the lock's handle says that it is fair, and then only the head of the node's queue may enter. A fair lock's readers pass through the gate, sharing it with each other.
- **Test:** `FairnessAndClocksIT`. **Cost:** a fair lock wakes a thread at each contended hand-over, as the JDK's does. A reader needs two grants.

## Between nodes

The stripe queues nodes, and a node serves its waiting threads in turns, so a thread can pass one that has waited longer elsewhere. `aFairLockServesTheThreadsOfAllNodesInOneOrder` shows it.

The commit "Put all nodes' waiters for a fair lock in one line" passes that test. Each waiter holds a lock of its own as its place, and waits for the place before it. But three nodes of eight threads
then made 207, 371 and 538 locked writes a second, against 2,674, 3,589 and 3,766 without it (three rounds of 3 s each, on a very busy machine). That is the collapse which turns and shipping exist to prevent, and worse than the bug.

A leaner line, kept by the stripe, would save some messages, and an idle lock could skip it. Neither would end the collapse. Threads of different nodes arrive interleaved, so one order moves the lock at nearly every
acquisition, and each move waits for a save. So it was taken out again.

## Chosen: one line (`FairLine`)

That was the wrong trade. A program that asks for fairness has chosen order over speed, and only fair locks pay. A fair semaphore also *starved*: a thread that wanted all 100 permits had no turn in 20 s,
while another node's threads took single ones.

The first line stored only its last place, and each waiter waited for the one before. That had two faults:

| Fault | Remedy |
|---|---|
| A waiter that timed out or died freed its place, and its successor passed all who were ahead | The line is a list. A waiter goes on to the next place that is in use, and removes the free ones |
| Every acquisition saved a batch, even a reader's with no writer about | A thread that finds the list empty and the lock unused just takes it. A reader passes waiting readers, so their line dies out |

Being served, giving up and dying all just free the place, so none needs a write, and a timed call can leave in an outage.
The handle's flag for fairness and the readers' pass through the gate are gone. A stored lock or semaphore is unchanged: the list is in a bucket of its own.

**Cost:** two nodes of eight threads made 219 locked writes in 3 s under a fair lock, and 873 under an unfair one. That was one cold run, on three stripes and four overloaded cores.

**Tests:** `FairnessAndClocksIT`.

**An attempt to break the line** found nothing. Two and three nodes mixed timed, interruptible and plain waits on a read-write lock and a semaphore, with an interrupt every 7 ms, and ran a bounded buffer on two conditions.
That was on one stripe and on three, and on data of `6a3c0785` with a node paused for 7 s. No permit, write or element was lost, and the other node went on after the lease.
