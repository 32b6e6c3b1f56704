# Layers in the runtime

## The problem

At 54028c1, 109 of the runtime's 132 classes formed one cycle, through all four packages. `Installation` made
the node itself, so nothing ran without the agent and servers: there were 46 lines of unit tests for 16,874.

One recursion is real. To read a slot is to make an object of some kind, and a kind reads slots. The other
upward references were helpers in the wrong class.

## What changed

```
spi < jvm < types < sharing < calls, arrays, monitors < fields < collections, atomics < coordination, delegation < boot
collections:  contents < lists, maps < values, early < buckets < collections
```

| Upward reference | Now |
|---|---|
| `Kinds` named every family of kinds | `Boot` hands it a list of `Catalog`s. Arrays and woven classes are catalogs too |
| `Kinds` and `Graph` tested for `Layout` | They know `KindWithFields` |
| `Installation` made the node and the `Heap` | `Boot.start(node)` does the wiring, and `JoinedHeap` holds the node |
| A write with no lock asked explicit locks for a pass | They register with `Passes` |
| `Shell` named `Substitute` | It knows `Backing.Factory` |

## How the runtime gets its node

| Option | Why not |
|---|---|
| Pass it to each hook | Woven code would have to load it at every access, from a static field anyway |
| Keep it in each `Handle` | A reference more for each cached object, and an unshared object has no handle |
| Put an interface before `Node`, and fake it | The fake would repeat drafts, locks and buckets |
| **One static holder, which `Boot` fills** | Chosen. A JVM has one runtime, as it has one set of woven classes |

The hooks are still static methods. `Shared.node()` reads one volatile field, where it read two.
`RuntimeTest` hands over a real node, which reaches a stripe's core in the same JVM with no socket.
Woven fields and arrays still need the agent, and so the system tests.

## Names that must not move

The type table holds `io.oneheap.runtime.collections.ConcurrentKeySet`. An array's type can name a generated
collection, and Java serialization writes the names of `coordination`'s locks and semaphore. All of those kept their packages.
That is why `collections` is the top of its own layers, and not the bottom.

`Shared`, `Sharing`, `HeldMonitors` and `ArrayMirror` still refer to one another, inside `sharing`. They are one
protocol: an object may be shared while another thread is writing it or is inside its monitor.
