# On ZGC or Shenandoah, a node that evicted filled its Java heap (fixed)

- **Found** by a model-run check of what the node assumes of the JVM.
- **Showed:** 100,000 reads through a cache of 8 MB left under 2,500 groups of evicted handles on G1, and 35,000 on ZGC and Shenandoah, still growing. With `-Xmx128m`, Shenandoah ran out of memory in 30 s.
- **Cause:** the node learned of a collection from a weak marker that it replaced every 25 ms. Both collectors count an object as live if it was made after marking began, so no marker was ever cleared.
- **Fix:** a second marker stays until a collection has been noticed. The first is still needed, since a young collection does not clear a reference that has grown old.
- **Cost:** one more test of a weak reference for each group of 64 handles.
- **Test:** the case of this name, which fails at 034860e4.
