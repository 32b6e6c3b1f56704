# shipped-to-other-version: fixed, but for what is left below

**Showed:** in a rolling deploy, a section ran the other version's code, if a jar had no entries for its directories, or both versions were on the class path.

**Cause:** the digest was the unordered set of what `getResources` listed for each package.

**Fix:** `ClassFiles` also lists the jars of the class path and those with a manifest, and asks the loader which of two versions it picks. A section
that meets an instance of an unlisted class traps. Turning shipping off for any unlisted class was not chosen: every Spring application generates some.

**Left:** static methods in a jar with neither directories nor a manifest, behind a loader that has no URLs; and class files replaced under a running node.

**Test:** `ClassFilesTest`. **Cost:** a node reads the index of every jar once, in the background.
