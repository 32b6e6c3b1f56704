# An unlinked object that the program held became unreadable in part (fixed)

- **Found** by a model-run check of what the node assumes of the JVM.
- **Showed:** a program took a job off a shared list, and kept it. Reading the job's step, which had a transient field, later threw `UnshareableException`. That took 25 s on Shenandoah, and 170 s on G1 with `-Xmx128m`.
- **Cause:** the job's handle kept its last copy by a soft reference, which nothing read. The JVM may clear such a reference at any time, and that copy alone kept the step's instance.
- **Fix:** the handle holds the copy's references strongly. The handle itself is held weakly, so they go when the program lets go, as in one JVM.
- **Also tried:** holding the whole copy, which passes too, and keeps its strings outside the cache's bound. A copy of over 64 slots is still held whole, since listing its references would decode it under the node's mutex.
- **Cost:** only on a node that has seen an unreachable object with local state. An object that is linked again keeps those references until it is next fetched, or its handle goes.
- **Test:** the case of this name, which fails at 034860e4.
