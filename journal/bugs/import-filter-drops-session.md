# The manual's filter for an import dropped a visitor's session

- **Showed:** Valkey was paused while a visitor came whose session had yet to be [imported](../decisions/importing-sessions.md). The visitor got a new session and cookie, and so lost the cart for good.
- **Cause:** `importSessions` names a session that it cannot read in its result, and goes on. The filter ignored that result.
- **Fix:** the filter reads the old store itself, so the request fails and the cookie stays. With Valkey paused again, the request got a 500, and the next one had the cart.
- **Price:** a session that cannot be deserialized fails its requests until it expires.
