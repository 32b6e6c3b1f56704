# A proxy made a bean's locks local

- **Found by:** an independent, model-run test of the Spring starter.
- **Showed:** a bean with `@Cacheable` made its locks in `@PostConstruct`, and two visitors bought one seat.
- **Cause:** the starter's second look was given the proxy, whose fields are empty.
- **Fix:** it keeps the bean from the first look, and names its fields again. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** none.
- **Test:** `BeanMonitorsIT`.
