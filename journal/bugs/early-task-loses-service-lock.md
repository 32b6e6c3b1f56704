# A task that runs before its service is named loses the service's lock

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a restarted node got its executor, and named its service 4 s later. An overdue periodic task, which refers to the stored service, ran in between. After the naming, 37 of its 285 seats were sold twice. None were if the service was named first.
- **Cause:** `StoredServices.meet` reads the note only as it makes the instance, and only if a service of that class has been named by then.
- **Fix:** naming a service reads the notes of the instances of its class that the node has met already. A block that began before the naming still ends without the names' locks. Reading a note at each object's first monitor would close that, but cost every program a round trip for each object.
- **Cost:** such a late naming visits the node's handles once, and waits for the notes.
- **Test:** `MonitorNamesIT.alsoOnANodeThatNamesItsOwnLater`.
