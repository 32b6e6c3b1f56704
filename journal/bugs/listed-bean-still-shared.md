# A listed bean was still shared once it was injected

- **Found by:** an independent, model-run test of the Spring starter.
- **Showed:** a bean in `oneheap.beans.local-monitors` waited 9 s for another node.
- **Cause:** it had no name, so it was named after the other bean's field.
- **Fix:** the starter marks it as local. A lock that an unlisted bean has too keeps that bean's name. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** none.
- **Test:** `BeanMonitorsIT`.
