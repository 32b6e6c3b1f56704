# A lock in two services had another name on each node

- **Found by:** a model-run review of the design.
- **Showed:** two nodes that named their services in different orders sold the last seat twice.
- **Cause:** a lock kept the first name that it was given.
- **Fix:** it keeps them all, and a thread takes their locks in the order of the names. A waiter joins each, and `notify` signals each. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** one shared lock for each service that has the object. Three names cut a contended lock to a fifth of its rate with one.
- **Test:** `MonitorNamesIT`.
