# Cached results of another release

## The problem

A stored object outlives a deploy, and reads a default for a field that it lacks. For a cached result that is [a wrong answer](../bugs/cached-result-lacks-new-field.md), since its method could work the right one out.
A class that one release lacks [threw in the caller's code](../bugs/cached-list-outlives-its-class.md).

## The options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| A cache for each build of the application | Every deploy would start cold, and an eviction would miss the other release's entries |
| The reader walks each result | A result may lead to a live object that is older than one of its fields. It would be a miss for ever |
| The writer stores the shape, and an entry with none is a miss | An upgrade of OneHeap would empty every cache |
| **The writer stores the shape. The reader walks only an entry that has none** | A miss replaces that entry by one with a shape, so it cannot recur |

A shape lists the heap's numbers for the types and fields, so a listed rename keeps its hits. It lists only the enum constants that the result has, so a new constant does too.
Older agents ignore the new field, and so need no level.

## The bound

The walk looks into every unshared object, as the store then does. An object that is shared already may come from another cache, so it counts too. But it may also lead to the whole heap.
So the walk opens eight of each class, and 64 slots of a collection. Alone, that [missed a class in a nested result](../bugs/nested-cached-result-lacks-field.md). So a walk that stops short adds all that this node's other shapes have had beside the classes which it found.
That can only add misses, and only between releases. A larger bound would have each store fetch thousands of live objects. An entry with no shape [is walked whole](../bugs/cached-result-hides-old-part.md), once.
