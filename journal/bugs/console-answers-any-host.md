# A web page could read the plain-text console (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** `/console.json` and `/metrics` answered to `Host: shop.example`, which is what DNS rebinding sends.
- **Cause:** the header was never read.
- **Fix:** in plain text on loopback, only `localhost`, a literal address and the `http` setting's host are answered.
- **Test:** `WatchingIT.anotherSitesNameIsRefused`.
- **Cost:** a local reverse proxy must send one of those as the host.
