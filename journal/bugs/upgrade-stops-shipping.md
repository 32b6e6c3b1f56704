# Old and new nodes do not run each other's sections (open)

- **Found by:** a model, while trying [level 2](../decisions/levels.md#level-2) beside the jars of 45bfa442.
- **Shows:** during a rolling upgrade, a hot lock moves between the versions. Results stay right. The loss of speed has not been measured.
- **Cause:** OneHeap's own stored classes have changed, and they count as the program's code when two nodes compare theirs.
- **Left to try:** compare only those of them that a section can reach.
- **Test:** none yet.
