# Callers with no credentials filled a server's direct memory (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** 2,000 callers each sent 1 MB behind a ClientHello, and the core froze in `OutOfMemoryError`s. In plain text, unfinished 64 MB frames did the same.
- **Cause:** each waiting link might buffer 1 MB, or a whole frame, and nothing bounded their number.
- **Fix:** a link stops reading while it waits for a handshake thread. Until its greeting it reads 4 KiB at a time, its frame has at most that, and it takes a place in the `Lobby`. An operator's frames have at most 1 MiB, and a closing link buffers nothing.
- **Test:** `StrangersTest`.
