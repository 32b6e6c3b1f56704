# A stripe changes its active several times in a row on an overloaded machine (open)

- **Found** by models acting as checkers of the record, in three runs of one seed on four stripes. Twelve servers and all the nodes shared 32 cores, at loads of about 150, 120 and 60.
- **Shows:** at 17d87d58, stripe 3 changed its active three times in 4.2 s, 40 s after the nodes had started. The first change came with no fault on that stripe, and the others during and just after a mirror's cut.
  Six of 213,662 calls took 9.3 to 12.3 s, against the record's limit of 8 s for a failover. None failed, and nothing was lost.
- **Cause:** not known. Starved servers are likely, but the logs do not say why an election begins, and there were no logs of the collector.
- **A control:** the same seed and its first two faults, with nothing else on the machine, kept `failover` in all 8,167 calls. That is one run.
- **Against that guess:** the same seed broke each time, while a whole deck with another seed did not, at loads of 20 to 90. This seed has its many failovers and a cut mirror first, while the JVMs are still compiling.
- **No test, and no fix was built.** See also [the first sighting](check-under-overload.md).
