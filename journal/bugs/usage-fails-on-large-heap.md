# `oneheap usage` failed on a large heap (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** on several stripes, it ended with "stopped answering" of a healthy active.
- **Cause:** a server hangs up on a caller that is silent for 10 s, and the walk went on using that link.
- **Fix:** `Actives` opens a link again after 5 s without use. The walk keeps no state on the servers.
- **Test:** `IdleLinksIT`, which waits until the server has hung up. It replaces a case that walked a chain of 800,000 objects twice, one round trip for each. That took from 128 to 442 s as cores woke slowly, failed once in CI, where a case has 600 s, and would prove nothing on a machine that walks it in 10 s.
- **Cost:** a handshake after each such pause.
