# What a read of a field costs

## The problem

A `booking` request reads 360 fields of 13 objects, and that was about a quarter of a node's CPU. The budget is 6 µs at home, and 15 for a visitor.
**Both are missed.** A home session takes about 10 µs in a loop, and about 20 in a node that switches among 64 threads.

The figures come from one thread that reads 8,000 cached sessions at random (*cold*), or two (*warm*), under their locks.
A *cart* has a list of 20 objects, a map of 20 strings and a list of 20 strings. Each cell is the median of one run's later rounds, in µs of the thread's CPU.
All 32 cores were busy with other work, so gaps under a third mean little.

| | Cold session | Warm session | Cold cart | Warm cart |
|---|---|---|---|---|
| Before | 26.2 | 7.1 | 29.4 | 14.4 |
| Unboxed copies, and getters out of line | 22.1 | 7.7 | 30.0 | 13.4 |
| Synchronized methods that compile, and a table of quiet classes | 15.8 | 10.5 | 18.1 | 4.6 |
| The last object, the method's quiet class, and loading a list's elements ahead | 9.6 | 3.8 | 8.3 | 3.9 |
| The same, at a load average of 127 | 14.1 | 4.2 | 16.9 | 5.0 |

The fourth row also has the locks that need no mutex, which took about 0.5 µs off each cell. The changes within a row were not timed apart.
A visitor's look-up, fetch and read fell from 514 µs to about 100, mostly because strings are no longer interned. Reading and shells were then 16% of that node's profile.

## The roofline

A session's strings are 19 KB, or 300 cache lines. With 20 misses under way at 0.18 µs each, they take 2.7 µs. Reaching them takes
three dependent misses for each object, which overlap among the 12 children: about 1 µs. A read needs some 12 instructions, which is 1 µs for 360.
So the floor is about 5 µs.

## What was found

- **No woven `synchronized` method was ever compiled,** shared or not, nor any Kotlin `synchronized` block. The hook ahead of the exit lay outside the block's handler.
  HotSpot then cannot pair the monitors, and says so only under `-Xlog:monitormismatch`. A profile showed it as the method's own time.
- **The hook before each call through an interface was 40% of a warm read.** It asked a `ClassValue`. A method now keeps the last class that needed nothing in a variable.
  A library's class is not such a class, and still costs a look at the thread's state: a tenth of `booking`'s reads.
- **Each piece of a JSON rendering's output matched a class name against six strings.** `AgentCost`'s `json` on a joined node fell from 140 ms to 59. With no agent it takes 35.

## The design

| Option | Verdict |
|---|---|
| Real fields, owned by one reader at a time | About 12 instructions a read, where ours has about 75 by a count from the source, so perhaps 4 µs less. But it needs a lock, a compare-and-set and a release for each object, and does nothing for collections or for several readers. Weighed on paper |
| A token in a variable of each method | It helps only methods that read twice. Programs mostly read through getters. On paper |
| **Two arrays for each object, and a getter out of line** | Chosen. Versions that differ in numbers share the array of other values, so a change in place compares one pointer. A home session has 120 boxes fewer |
| Keeping a visitor's decoded strings | Dropped for fields: 240 compare-and-sets, and 19 KB that survived a pause. They are kept once an object has been read twice over |
| Loading an object's values at its third read in a row | Chosen. It costs about what that one read's misses would. It is now a fifth of the reads' time, all of it waiting for memory |
| Loading all the children's strings at the lock | Lost: 10.3 µs against 9.6, and 15.4 against 8.3 for a cart |

## Wrong guesses

- That boxes and the chain of type tests were the cost. Removing them changed nothing in the warm loop, where the hooks and the interpreter hid the gain.
- That instructions are free beside misses. The warm loop has no misses, and took 20 ns for each field.

## What is left

- Each visiting array has a weak entry in `Identities`, which survives one pause. An array cannot refer to a group, so only an escape analysis in the weaver would spare it.
- The code for one field is about 280 bytes, with its hook and the program's call. A request runs through 100 KB of it, probably from cold caches. That may be the gap between the loop and a busy node, and was not measured.
- Each outermost call reads two clocks for its moment, and takes about 0.15 µs.
- The records of reads were not merged. Only `NotedReads` and `ReadList` are on the path, and the others serve tasks and unshared locks.
