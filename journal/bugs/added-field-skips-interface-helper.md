# An added field reads zero if a helper sets it through an interface (open)

- **Found by:** an independent, model-run test of the fix of `added-field-skips-init-method`.
- **Shows:** a constructor calls `TARIFF.applyTo(this)`, where `Tariff` is an interface, and that sets a newly added field. An older object reads 0 where every constructed one has 19. It should throw.
- **Cause:** `Callees.find` finds the abstract method, which has no code, and takes it to store nothing.
- **The release, `45bfa442`:** has it too.
- **Why it is open:** it was found late, and time ran out.
- **Test:** the open case of this name.
