# No byte reaches the container before the save

## The problem

Five bugs, each found by a model acting as a tester, had two causes.

| Bug | What it showed | Cause |
|---|---|---|
| `snapshot-commits-unsaved-page` | A page that was written in `heap.snapshot` was a whole 200. The node was killed, and the request's change was lost | A request saved by leaving a spare lock, which does nothing in a snapshot or in `atomically` |
| `long-page-shows-half-batch` | 17 of 20 pages of 40 KB had their first coach from before a batch and their last from after it | Leaving that lock, when the buffer overflowed, started a new moment |
| `event-confirms-failed-save` | On Tomcat, an event stream confirmed a seat whose save then failed | The filter guessed which call would send. Tomcat also sends its buffer when it handles an exception |
| `jetty-confirms-unsaved-change` | With a buffer of 64 KiB that gathers only writes of up to 8 KiB, a write of 16 KB left before the save | The same. The guess was that Jetty gathers up to a quarter of its buffer |
| `page-rescans-copies` | 6,000 copied rows in small writes took 11.5 to 14 s, against 0.14 s in one | The same. Each write saved, from when the buffer might be full until it was |

## The rule

- **Saving is a call of its own,** `Sections.saveInPlace`. It keeps the thread's locks and its moment. The moment already showed the drafts, so it goes on showing them, as a batch that it has inherited.
  In `atomically` it throws if there are drafts, since a body's writes cannot be saved by halves.
- **The container gets a write only after a save that began after it.** `ResponseGate` holds writes, up to the size of the response's buffer, and then repeats them as they were made.
  So the container still chooses when to commit, and whether to send a length, and no choice of its can be unsafe.

## What was tried

| Option | Result |
|---|---|
| A save before each write to a committed response | A page of 10,000 pieces with a copy of 1,000 objects took 620 ms, and not 39. A right page that printed in a snapshot failed |
| A save in `getWriter` and `getOutputStream` | Two batches for a short page, and not one |
| Holding up to 16 MiB until the next flush | Fifty downloads of 15 MB exhausted 512 MB. Looking for changes at each write made 6,000 copied rows take 28 s, and not 1.6 s. A forward inside a snapshot sent 8,100 bytes of 60,000, as a whole 200 |
| Saving in place, counting bytes, and flushing the write that might fill the container's buffer | It ended all but Jetty's bug, and the 6,000 rows took 0.04 to 0.06 s. But it still guessed, it had to enlarge Tomcat's buffer, and it emptied that through private fields |
| Saving in place, and holding one buffer | Chosen |

Three things happen behind a response's wrappers, and each would have lost or kept the wrong output.

- **Tomcat finishes a forward on its own response.** It gets there by `getResponse`, so that call saves and hands over what is held.
- **Jetty starts a forward by resetting its own response,** which it finds through the request. `JettyOutput` asks it, by public methods, whether its stream is still open.
  Mapping the filter to forwards would have missed named dispatchers, and every `web.xml` already written.
- **A container ends an asynchronous request by itself,** as at a time-out. So writes are held only during a dispatch, whose end is sure to come. Each later write saves,
  which there means only that it compares the request's copies.

**A wrong guess** was that Tomcat's private fields would then be needless. They are for HTTP/1.1. But after any exception in a committed response,
Tomcat ends an HTTP/2 stream as a success, and has no public call to reset it. So `TomcatOutput` stays for that: without it, both of the tests over HTTP/2 on Tomcat failed.

**The price.** A long page that is printed in the midst of a `synchronized` block saves the block's writes so far, at each full buffer. The other choice is to confirm what is unsaved.

**Tests:** `ContainersIT`, whose Jetty has the buffers above. `aPageAndItsCookieAreWhatTheContainerAloneWouldSend` serves fifteen pages with the filter and without, on both containers.
The simulator's threads save in place inside calls and snapshots: 11,660 times in 1,200 seeds, with no failure. With the moment not inheriting the batch, 35 of 60 seeds failed.

Two of 1,000 fresh seeds then broke `MOMENT_IS_ONE_STATE`. A call had read a field, overwritten it and saved in place. Its moment moved on past that batch, as past any that it has inherited,
and showed what another thread had written after seeing the new value. Such a save pins the moment if it may have shown one of the written objects. `MomentScenariosTest.aMomentThatHasShownAnOldValue…` has the story.

## An independent attempt to break it

Nine more pages were compared with the container alone: a reset, a reset of the buffer and a length in an included page, a late length, a redirect that keeps its body, a second thread's write,
and writes after a forward, an error and a close. Then pages flushed inside a block.

| Found | Fix |
|---|---|
| `synchronized (train) { sold++; out.flush(); }` left before the save, on both containers, if the request had no session or another thread wrote it. Only a thread with the session's lock saved | Any thread that has a shared lock and unsaved writes saves first. One that is not the dispatcher does so before its write is queued, since the dispatcher could not save it later |
| On Tomcat, an included page's `reset()` dropped that page's output. Tomcat ignores the call below the filter's wrapper | Held writes stay if the container also ignores a new status, as the specification says it must in an include. Handing them over first would send another thread's writes after its reset |

An addition that waits for its block's end was saved before the flush, as it should be.
