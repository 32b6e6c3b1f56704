# A request whose save had failed answered 204 (fixed)

- **Found** by a model acting as a tester of the clients. The release answers 500, so this came from weaving libraries for unwinding.
- **Showed:** a controller changed the cart, logged it, and returned 204 or 303, while its node was paused past its lease. The logger swallowed `LeaseExpiredException`. The client got its success, and the change was gone.
- **Cause:** as in [caught-exception-drops-cart](caught-exception-drops-cart.md). One of Spring's methods returned normally in a failed section, so the starter's locks were taken for skipped unlocks. The failure was forgotten with them.
- **Fix:** the same.
- **Test:** `RequestsIT.andSoDoesOneWithNoBody`. The tester's six shapes pass too.
