# Reflection showed the agent's field and interface

- **Showed:** a loop over `getDeclaredFields` wrote an extra column. A proxy over `getInterfaces` forwarded the handle, and was stored as its target.
- **Cause and fix:** as in [added-interface-breaks-proxies](bug-added-interface-breaks-proxies.md). `writeReplace` and `serialVersionUID` stay visible, since serializers need them.
- **Test:** `UnseenWeavingIT`.
