# A bean outside the root context was never destroyed (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** Under the servlet filter, `@PreDestroy` did not run at a logout.

**Cause.** Only the root context was asked.

**Fix.** At the end of a session, every context that the `ServletContext` publishes is searched. An error is logged if
none defines the bean.

**Test.** `ContainersIT.anotherApplicationNeedsANamespace_andTheBeansOfItsServletAreDestroyed`.
