# An added field reads zero if a helper sets it through an interface (fixed)

- **Found by:** an independent, model-run test of the fix of `added-field-skips-init-method`.
- **Showed:** a constructor calls `TARIFF.applyTo(this)`, where `Tariff` is an interface, and that sets a newly added field. An older object reads 0 where every constructed one has 19. It should throw.
- **Cause:** `Callees.find` finds the abstract method, which has no code, and takes it to store nothing.
- **The release, `45bfa442`:** has it too.
- **Fix:** `ProgramClasses` searches the class files of the named packages for the overrides and lambdas that such a call may run. The same mistake hid a subclass's override, and a helper whose parameter is generic.
- **Not chosen:** taking any such call to set every field. `listener.created(this)` would then make all of a class's new fields unreadable.
- **Not seen:** a helper that uses reflection, one behind an interface of the JDK or a library that another class makes, and one in a jar that lists no folders.
- **Cost:** those class files are read once for each such method, as a node adds a field to the heap or first reads an older object's.
- **Tests:** `FirstValuesIT.aHelperIsFoundBehindAnInterfaceOrASuperclass`, and the case of this name.
