# Whose object a copied attribute is

A node used to keep one unpacked object for each copy, which all its requests shared. Nothing tied that object to a
version or to a request. So one request's dropped change was saved by the next, and one request's flush waited for another's change.

| Option | Verdict |
|---|---|
| A new object for each request, saved only over the version that it came from | Built first, as 77e7301a. A change in place after the response, which that node's next request used to save, was then always lost |
| **The same, but a request that is over and written leaves its objects for the node's next** | Chosen. A failed request leaves none, and an asynchronous one keeps its own until it completes |

The node remembers each object's copy and version in a weak map, so a program may set an object that it kept from an
earlier request. That object has no watch, so it is packed and compared with its version.

## What the heap has to tell

The starter sees only `Heap`, which was not enough for these things. `FrameworkHooks` has them.

| Need | Without it |
|---|---|
| Taking part in `atomically` | Wrapping the `Heap` bean misses `Heap.connect()` |
| A word before each batch leaves | A block would save its shared writes without its change to a copy |
| A last call before a lock is recalled | Another node would have to ask each node that once served the session |
| Which request a task works for | Only Spring's own `Callable` would be known |
| Whether the dispatcher has unsaved writes | All output of other threads would be held back, which stalls a stream |
| Renames | The starter would read the same file with a second parser |
| What a view wraps, and access order | The JDK's fields are closed. Serialization shows a replacement, and a probe runs `removeEldestEntry` |
