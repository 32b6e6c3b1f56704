# A pool's thread excused a lost update with its own work for another section (fixed)

- **Found** by a model acting as a tester of the core.
- **Showed:** two requests read a counter under their own carts' locks, and had one executor thread write it. 20 sales were confirmed, and 10 counted.
- **Cause:** any batch that the writing thread had published counted as seen, also by the section whose read it was judging.
- **Fix:** for that section's read, only the batches of the section and its own tasks count.
- **Test:** `PoolThreadIT`.
- **Cost:** a task that relies on one executor thread, and on no common lock, is refused if its section read the object before another section's task changed the slot. With two threads in the pool it already was.
