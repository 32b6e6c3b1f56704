# Reflection showed the agent's field and interface

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a loop over `getDeclaredFields` wrote an extra column. A proxy over `getInterfaces` forwarded the handle, and was stored as its target.
- **Cause and fix:** as in [added-interface-breaks-proxies](added-interface-breaks-proxies.md). The added `writeReplace` and `serialVersionUID` are hidden too, except from a class that has either name as a string. That is how a serializer looks for them, and one that reads real fields needs the first.
- **Test:** `UnseenWeavingIT`.
