# A session silently copied a constant that can change (fixed)

- **Found** by a model acting as a tester of the clients. A regression: the release shared the object.
- **Showed:** an attribute referred to a show in a static final field. At the logout it gave its seat back to a private copy, so the show stayed one short.
- **Cause:** the heap now refuses such a constant, and a session takes any refusal to mean that it should copy.
- **Fix:** the copier refuses it too, with the heap's message, if anything in it can change. One that only has unshareable parts, such as Spring's authorities, is still copied.
- **First try:** it looked only at the constant's own fields. Another tester showed that a final list then became shared, while its owner and that one's monitor were copied.
- **Second try:** it took every container for changeable, and so refused a guest principal with an unmodifiable list of roles, as a third tester showed. Read-only views and lists of authorities no longer count. `Arrays.asList` still does, as for the heap.
- **Test:** the case `fixed/session-copies-mutable-constant`.
