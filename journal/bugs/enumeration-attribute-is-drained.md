# Reading a request's attribute emptied it (fixed)

**Found** by a model acting as a tester of [the fence](late-cookie-reaches-next-request.md), which caused it.

**How it showed.** A view got an empty `Enumeration` from `request.getAttribute`.

**Cause.** The fence copies enumerations of headers, and told those by the result's class.

**Fix.** It goes by the method's return type.

**Test.** `ContainersIT.anAttributeThatIsAnEnumerationIsLeftAsItIs`.

**Cost.** None.
