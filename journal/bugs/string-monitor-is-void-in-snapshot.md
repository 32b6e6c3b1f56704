# An interned string's monitor kept nobody out in a snapshot

- **Found by:** an independent, model-run test of the numbering of new strings (c3ee8242).
- **Showed:** four threads counted in a static under `synchronized (id.intern())`, inside `heap.snapshot`, and lost updates.
- **Cause:** the string's number made its monitor a shared lock, which a snapshot skips.
- **Fix:** that numbering [is removed](value-has-no-identity.md). No test was added.
- **Left, by reading:** a stored `UUID`'s monitor is skipped in the same way, though it may guard only the node's own data.
