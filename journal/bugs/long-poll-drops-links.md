# A busy active lost its mirrors with no fault (fixed)

- **Found** by a model that checked a record against the promises. Nine calls took 8 to 12 s, around view changes that no fault explained, and the logs had 17 malformed pings between healthy servers.
- **Cause:** the server's loop runs no tick once a poll has taken 50 ms, so that whoever waits to be read is not taken for silent. But the replica's clock went on at each flush, and the next tick saw all that time at once.
  It closed links as silent, and an average with a weight over 1 went below zero, which the peer refused. The malformed ping was a regression.
- **Fix:** the replica's clock gains at most one beat between two ticks, and the weight is at most 1.
- **Test:** `TimingTest`.
- **Cost:** a server that is too busy to tick takes longer to notice a silent peer.
- **Not proven:** that this made the record's view changes. The release also failed over in one of three overloaded runs.
