# A thread that was told of a write from inside the writer's block read the old value

Partly fixed.

**How it showed.** `synchronized (order) { order.status = "paid"; latch.countDown(); }`, and the waiting thread then read "new".

**Cause.** The write is a draft until the release, and only pools, threads and queues made a task.

**Fix.** A thread that has drafts hands over to whoever waits at the same latch, semaphore, barrier, phaser, exchanger, condition or future, where the application's code calls those.
Such a thread ships no more sections until it leaves its lock.

**What remains.** A future that is derived from the completed one, a wait that throws, an unshared volatile field, and a monitor or lock with no signal. Every request passes a controller's monitor, so all requests would be one another's tasks. None would ship,
and each batch would need the others' locks. Making the reader wait for the draft fails whenever the writer waits for the reader, as at a barrier.

**Test.** `SignalsIT`.
