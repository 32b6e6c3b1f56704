# A catalog's object threw for everybody once a cart had held it (fixed)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** after the cart had changed on another node, every write to the product on the first node threw.
- **Cause:** [the barrier on writes to kept copies](late-change-to-copy-is-lost.md) covered whatever a copy had held, and was never lifted.
- **Fix:** the barrier is undone.
- **Test:** `CopiesIT` runs such a program.
