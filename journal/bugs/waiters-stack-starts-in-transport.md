# `oneheap locks` could show a waiter's stack from inside OneHeap (fixed)

- **Found** by a chance failure of `LookingIT.aThreadWhoseCallIsAtTheHolderIsTheWaiter` under load. It saw the thread 4 ms into its call, while that was still sending it.
- **Cause:** a stack is shown from the first frame that is not the JDK's or OneHeap's. Only the node and the runtime counted as OneHeap's, and not the transport, the protocol or the bundled libraries.
- **Fix:** those count too, as does the agent. `LookingIT` is unchanged.
- **Test:** `InspectorTest`.
