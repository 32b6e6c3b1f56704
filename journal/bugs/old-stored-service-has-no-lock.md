# A service that 0.3.0 stored has no shared lock (open)

- **Found** by an independent, model-run test of the operator's tools, on real processes.
- **Showed:** a node of 0.3.0 scheduled a periodic task that referred to a named service. After a whole upgrade, 58 of the task's 453 seats were sold twice. None was if the task was scheduled after the upgrade.
- **Cause:** a stored service gets its names from [a note](stored-service-loses-its-lock.md), which 0.3.0 never wrote. An instance with no note is taken for data, so its monitor takes only its own lock.
- **Not fixed yet.**
- **Test:** the slow case of this name.
