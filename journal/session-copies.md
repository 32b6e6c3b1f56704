# Whose object a copied attribute is

A node used to keep one unpacked object for each copy, which all its requests shared. Nothing tied that object to a
version or to a request. So one request's dropped change was saved by the next, and one request's flush waited for another's change.

| Option | Verdict |
|---|---|
| Keep the cached object, and clear it while it is lent | An asynchronous request, a job or a socket keeps it past any point at which it could be put back. Not built |
| **An object for each request, saved only over the version that it came from** | Chosen. It costs an unpacking in each request, and transient fields last for one |

The node remembers each object's copy and version in a weak map, so a program may set an object that it kept from an
earlier request. That object has no watch, so it is packed and compared with its version.

## What the heap has to tell

The starter sees only `Heap`, which was not enough for four things. `FrameworkHooks` has them.

| Need | Without it |
|---|---|
| Taking part in `atomically` | Wrapping the `Heap` bean misses `Heap.connect()` |
| Whether the dispatcher has unsaved writes | All output of other threads would be held back, which stalls a stream |
| Renames | The starter would read the same file with a second parser |
| What a view wraps, and access order | The JDK's fields are closed. Serialization shows a replacement, and a probe runs `removeEldestEntry` |

## What is left

A copy is written at the request's saves and in `atomically`, not at every release. So a node that dies after a request's
own `synchronized` block has saved that block's shared writes, and not its changes to a copy.
