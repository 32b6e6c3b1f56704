# An atomic body that threw kept a part of its parallel stream's writes (fixed for streams)

- **Found** by a model acting as a tester, with programs of its own. 61f5d626 has it too.
- **Showed:** a body booked 64 seats through a parallel stream and then threw. 36 stayed booked.
- **Cause:** only the body's own thread is atomic. The parts that ran on other threads saved at once, and the program does not choose which do.
- **Fix:** in an atomic body a stream is made sequential as its terminal operation begins, so it runs on that thread.
- **Not chosen:** refusing a fork's write, which stops bodies that do not throw. Or running each fork at once on its forker, which never ends on some endless streams.
- **Test:** `AtomicBodyTasksIT.aBodyThatThrowsKeepsNoWriteOfItsParallelStream`.
- **Cost:** such a stream uses one core, and its parts cannot wait for one another.

**Still open:** a task that the body hands over itself, a `RecursiveAction` too, saves on its own, and that stays if the body throws. `norOfATaskThatItHasHandedOver` is expected to fail.

**Left to try:** the task could give its drafts and locks to the body in place of saving them. That is a new kind of release, which returns before its save, and has not been built.
Refusing the task's write would be simple, but stops every body that has such a task and does not throw.
