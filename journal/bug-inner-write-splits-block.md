# A counter inside a block saves half of that block

**Found** by a model, in the search for the bugs of `61f5d626`.

Open. One fix was built, and failed. No fix can remove the half, and none is left to try.

**How it shows.** `synchronized (bank) { from -= 10; numbers.incrementAndGet(); to += 10; }`, and the node dies after the increment. The next holder finds 90 of 100.

**Why the half must exist.** At the increment, the node cannot know how the block goes on. It may wait there for another node that watches the counter, as is right in one JVM.
So the increment must become visible before the block ends, and Java orders the debit before it. The other node may then read the debit, and save work that rests on it. If the first node dies now, the credit was never computed,
and undoing the debit would lose an acknowledged change. The same half stays in one JVM when an exception leaves the block there.

| Option | Why not |
|---|---|
| Save the inner write alone | A reader of `data = x; ready = true` would see the flag and not the data |
| Keep the inner lock to the block's end | It hangs the program above, and two blocks that count in two atomics in opposite orders |
| Tell the lock's next holder | Built: see below |

**The attempt.** "Tell a lock's next holder of a block that a death cut short" had the next acquisition throw once, naming the call site and `heap.atomically`. It did so only for an atomic, a concurrent map or a volatile field,
so a seat map's lock inside a session's was spared. The case passed, and a run of seven node faults under load happened to meet no such block. The next commit removes it, for what a second program showed:

- The holder after the one that threw read 90 of 100, in silence. The thread that is told is some user's request, which can repair nothing.
- `synchronized (cart) { items++; count.incrementAndGet(); }` with a death before the brace left whole data, and still failed a healthy thread. That breaks `quiet`. The two deaths look the same to the stripe.

Throwing at every later holder would end the silence, but would close a whole seat map for good over a death that may have harmed nothing.
The active logs the lock and the call site, and `heap.atomically` saves all or nothing for each of the three kinds of write.
