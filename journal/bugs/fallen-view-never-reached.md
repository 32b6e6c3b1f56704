# Other stripes ignored one whose view had fallen (fixed)

- **Found** by a model while fixing or testing other bugs.
- **Showed:** a stripe served from rolled-back directories and then got its right ones back. The other stripes never spoke to it again, so no garbage was freed and no undecided part was settled.
- **Cause:** both ends of a link remembered the highest view for good, to ignore a deposed active.
- **Fix:** they forget it after 10 s with no sign of that view, which is far longer than a deposed active lasts. The hearing end also closes that stripe's open links, so nothing late arrives on one.
  A new active has always started with no such memory, so nothing relied on more.
- **Test:** `LinksTest`, for each end.
- **Cost:** none measurable.
