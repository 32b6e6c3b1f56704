# The filter's sessions differed from the container's (`filter-differs-from-container`)

- **Showed:** the cookie lost `Partitioned`, `isRequestedSessionIdFromCookie()` was false, and `getAccessor()` was null.
- **Causes:** the filter copied five settings to Spring Session's serializer, which wrote the header. The two methods were inherited, so one asked after the container's own cookie and one was the interface's default.
- **Fix:** the filter takes all the attributes of the container's session cookie, and has the container write it. So a `CookieProcessor` applies too.
  `SessionCookieConfig` alone would miss Tomcat's `context.xml`, so there the model is the cookie that Tomcat itself makes.
  An id is from a cookie if the resolver, whichever it is, does not find it without the cookies. An accessor is `withLock`.
- **A first version lost two defaults,** `HttpOnly` and `SameSite=Lax`, which are Spring Session's and not Jetty's. An upgrade must not weaken a cookie, so the filter adds each unless the application has chosen.
  The servlet API reports an unset `HttpOnly` as false, but Jetty's session handler tells the two apart. `SameSite` can come from a `CookieProcessor` or a context's attribute, so the filter looks at the header that the container wrote.
- **A trap:** a method that returns Servlet 6.1's `Accessor` makes reflection on its class fail under Servlet 6.0. So it is in a subclass.
- **Test:** `ContainersIT.aPageAndItsCookieAreWhatTheContainerAloneWouldSend` compares with the container's own sessions, apart from those two defaults.
