# shipped-to-other-version: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** in a rolling deploy, a section ran the other version's code, if a jar had no entries for its directories, or both versions were on the class path.

**Cause:** the digest was the unordered set of what `getResources` listed for each package.

**Fix:** `ClassFiles` also lists the jars of the class path and those with a manifest, and asks the loader which of two versions it picks. A section
that meets an instance of an unlisted class traps. Turning shipping off for any unlisted class was not chosen: every Spring application generates some.

A listing can still miss a jar, or be outdated by a replaced file. So the digest also has each class as it was loaded, and a loaded class leads to its jar.
A holder looks again after a section that has loaded a class, and undoes it if the digest has moved.

**Test:** `ClassFilesTest`, `OtherVersionIT`. **Cost:** a node reads the index of every jar once, in the background. Nodes with such a jar ship to each other only while both or neither have loaded from it.
