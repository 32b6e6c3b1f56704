# An atomic body is refused for a write that rests on no value (fixed)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a body asked a concurrent set for its elements, another thread added one, and the body's `addAll` threw `BatchRefusedException`. So did a `put` in a `heap.cache` after its `size`. Both worked in 0.3.0, and `add` still does.
- **Cause:** a set's `addAll` is its map's `putAll`, which is checked as an overwrite. A cache's walk reads each entry for its expiry, and that counts as the body's read.
- **Fix:** a set's `addAll` is judged as its `add` is. A cache's `size` notes nothing, and a walk of its keys notes only which there are.
- **Cost:** none that is known.
- **Test:** `BodyOverwritesIT.andASetsAddAll` and `andAPutInACacheAfterItsSizeOrItsKeys`.
