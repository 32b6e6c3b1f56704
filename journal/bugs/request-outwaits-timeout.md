# A request waited out an outage several times (`request-outwaits-timeout`)

- **Showed:** with the servers gone and a limit of 5 s, a request under Spring Security failed after 21 s.
- **Cause:** a failed look-up of the session was forgotten. The security filters, Spring MVC and the error page each asked again.
- **Fix:** `Outage` notes that a request has given up on the servers: in a use of its session, in a save, or in an exception that reaches the filter. Its later uses of the session throw at once.
- **Not for good,** as a busy session's refusal is. The same exceptions are thrown for a lost moment and after an expired lease, when the error page can well have its session. So it lasts only while some stripe has not leased the node.
- **Left:** the program's own calls on the heap each have the whole limit, as they do outside a request.
- **Test:** `OutageIT`.
