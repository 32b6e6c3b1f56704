# Closing `Strand` to the runtime

## The problem

A model-run review of 034860e4 counted 131 places, in 53 files, where the runtime reached into a strand's parts. One set `section.hasSaved`. So the node could not be reworked without the runtime.
A new feature also had to join seven hand-kept conditions, such as `isPlain`. And the build padded methods by a list of names, so moving a class silently changed how it compiled.

## Options

| For | Option | Verdict |
|---|---|---|
| The parts | All the new methods on `Strand` | Not built: by a count of the methods, it would pass the limit of 600 lines |
| | **Two small views, `StrandLocks` and `StrandWork`, and the interface `Rendering` for a `Seal`** | Chosen. It costs two objects for each strand |
| Keeping it closed | Rules on imports alone | They cannot see `strand.holds.count()`, which needs no import |
| | **Those, and `ClosedStrandTest`, which reads the runtime's class files** | Chosen |
| The conditions | An enum of features, each with a predicate | Not built: `isPlain` runs at each lock, write and release, and would make some 15 calls that cannot be inlined |
| | **One expression with a row for each feature, in `Routes`** | Chosen. A row costs a test of a bit |
| Padding | **`@OutOfLine` on a package, class or method** | Chosen. `javap` shows the same 3,942 padded methods before and after |

The review expected to remove about 150 lines. It added about 440, with its test, since each reach became a documented method.

`NotedReads`, `Speculation` and `ShippedBody` still have a few fields that the runtime uses. The first is on the path of every read.
