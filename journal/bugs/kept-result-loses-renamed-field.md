# A cached result that is also stored loses a renamed field

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A release renamed a field with no line, and put a cached result in a root. An old node read 0 there.

**The cause.** [A cached result needs no line](cached-rename-stores-unread-field.md), and once it is shared any object may link to it.

**The fix.** While a node has such a doubt, it looks at each link that it stores outside a cache's entry. One to an object of that class, or to a whole result that leads to one, throws and names the line to add.

**The cost.** Such a node stores its links by the slower way, until a release has the line. Other nodes read one flag.

**What is left.** A link to a part in between, such as one offer that has a quote, is not refused. To see that, each link would need a walk.

**The tests.** `DeployIT.aCachedResultThatIsAlsoStoredKeepsARenamedField`. `soDoesAPartOfOne` is expected to fail.
