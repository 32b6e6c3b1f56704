# Silent connections halted every server (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** callers that sent nothing used up the file descriptors. The first line of the JDK's logging then failed to load its time zones, and the server halted. Short of that, it could make no log file.
- **Cause:** a port accepted without bound.
- **Fix:** `Lobby` gives callers that have not greeted at most a quarter of the descriptors, and the HTTP port gets an eighth. While the places are full the port stops accepting, and overdue callers are turned away. The JDK's logging is loaded at the start.
- **Test:** `StrangersTest`.
- **Option:** closing the oldest at each arrival. The accepting thread outruns the thread that closes, and a crowd of real nodes would evict one another.
