# One handshake halted a TLS server (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a certificate of 32 KB of nested ASN.1, from a caller with no credentials, stopped the process with `StackOverflowError`, on either port.
- **Cause:** the JDK parses it recursively, and an `Error` on a handshake or HTTP thread reached the handler that halts the server.
- **Fix:** those threads hold none of the core's state, so anything that they throw now fails only that link.
- **Test:** `HostileCallersIT`.
