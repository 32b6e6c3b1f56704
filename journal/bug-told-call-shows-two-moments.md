# A call that waits for a block shows old and then new values (open)

Found while fixing [pool-shows-half-block](bug-pool-shows-half-block.md).

- **Shows:** a transfer debits, passes an unshared limiter, and credits. An auditor passes the limiter and calls `to + from`. It reads the credit's old value, waits for the debit, and returns 70, as one JVM would.
- **Cause:** Java orders the debit before the auditor's read, so the call must leave its moment there.
- **Test:** `ChanceMeetingsIT.soIsACall` is expected to fail.
