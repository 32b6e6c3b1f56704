# Two unnamed applications accepted each other's logins (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** The shop's cookie was logged in at the staff's application.

**Cause.** Both fell back to the same namespace.

**Fix.** A new root records who first used a default namespace: its main classes, or under the filter its own servlets
or the agent's packages. An application with none of those marks does not start.

**Test.** `RequestsIT.anotherUnnamedApplicationIsRefused…`, `ContainersIT.anotherApplicationNeedsANamespace…`.

**Cost.** An unnamed application that renames its main class must then name its namespace.

**Also.** Demanding a name was not built, since it stops every single unnamed application.
