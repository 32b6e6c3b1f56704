# A request that only reads saves a worker's undone change (part of an open bug)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** a worker's atomic body changed a kept cart and threw. A status poll meanwhile showed the item and saved it.
- **Cause:** a request takes over the node's kept instance, with whatever has been done to it.
- **Fix:** none. It is part of [dropped-change-to-copy-is-saved](dropped-change-to-copy-is-saved.md).
- **Test:** that bug's expected failures.
