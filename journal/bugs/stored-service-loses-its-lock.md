# A stored service lost its lock

- **Found by:** an independent, model-run test of the client.
- **Showed:** once a task that referred to a named service was stored, two nodes sold 489 to 574 of about 600 seats twice.
- **Cause:** a shared object's monitor took only that object's lock, and each node had another instance.
- **Fix:** the storing node saves a note with the names under the service's id (`StoredServices`). The monitor takes the names' locks, and then its own. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** such a service's blocks take two locks as they begin, and are not shipped. A note stays for each stored instance. A node that has named no service of that class reads no note, and takes only the object's lock.
- **Test:** `MonitorNamesIT`.
