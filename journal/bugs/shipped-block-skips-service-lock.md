# A shipped block enters a stored service without its lock

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** two nodes booked a hot show, whose block called a stored service's synchronized method. One also called its own instance of that service. Of 1,242 seats, 151 were sold twice. None were with shipping turned off.
- **Cause:** only the service's own block is kept from being shipped. Inside another shipped block, `Monitors.namesOf` gives no names, as it does in a snapshot.
- **Fix:** a shipped block, body or task that needs a stored service's names goes back to its caller, which takes them (`StoredServices.toTake`). So does one that calls such a service's delegated method.
- **Cost:** such a block is not shipped, so its hot lock moves between nodes.
- **Test:** `ShippedBodiesIT.whatNeedsTheLockOfANameStaysInPlace`.
