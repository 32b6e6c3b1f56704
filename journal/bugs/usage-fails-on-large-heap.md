# `oneheap usage` failed on a large heap (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** on several stripes, it ended with "stopped answering" of a healthy active.
- **Cause:** a server hangs up on a caller that is silent for 10 s, and the walk went on using that link.
- **Fix:** `Actives` opens a link again after 5 s without use. The walk keeps no state on the servers.
- **Test:** the case of this name.
- **Cost:** a handshake after each such pause.
