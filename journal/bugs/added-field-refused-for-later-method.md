# An added field is refused for a method that no constructor runs (fixed)

- **Found by:** an independent, model-run test of the fix of `added-field-skips-init-method`.
- **Showed:** a constructor gives `this` to a child, as in `new Line(this)` or any inner class. A method of the child, which only runs later, uses a newly added field. Reading that field of an older object throws `UnshareableException`, though no constructor touches it. The same test saw smaller refusals, which the case leaves out: of a field that is given a boxed or widened argument, a static `TimeUnit.SECONDS.toMillis(5)`, or a copy of a static `Arrays.asList`.
- **Cause:** `Callees.find` counts every method of a class whose constructor takes the object as running during construction.
- **The release, `45bfa442`:** reads all these fields. The refusals came with `002532fe`.
- **Fix:** `Callees` follows calls. A child's method or a lambda counts only if the constructors' code calls it, or passes it to a method of the JDK or a library that takes its type, such as `forEach`. So a listener that is only kept refuses nothing.
  An argument that is only converted counts as an argument, and both statics count as constants.
- **Wrong at first:** it followed calls into libraries too, so a constructor that gave `this` to Jackson had Jackson's code read at the class's first use. `FirstValuesIT` took 64 s so, and 26 s without, in one run each on a busy machine.
- **Left:** the analysis goes by types. A constructor that changes the field of another instance of its class still makes it unknown.
- **Tests:** `FirstValuesIT.codeThatOnlyRunsLaterRefusesNothing`, `convertedArgumentsAndUsualStaticsRefuseNothing`, and the case of this name.
