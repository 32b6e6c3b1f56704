# A cached result that is also stored loses a renamed field

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A release renamed a field with no line, and put a cached result in a root. An old node read 0 there.

**The cause.** [A cached result needs no line](cached-rename-stores-unread-field.md), and once it is shared any object may link to it.

**Not fixed.** Nothing looks at the class of a shared object when a link to it is stored. Refusing to cache the result would fail a right program, as it did before 1d0ce7598.

**The test.** `DeployIT.aCachedResultThatIsAlsoStoredKeepsARenamedField` is expected to fail.
