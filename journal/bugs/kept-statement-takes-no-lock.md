# A prepared statement took no lock

- **Found by:** a model-run review of the design.
- **Showed:** two nodes lost 50 of 100 updates of a row, under a named service.
- **Cause:** only making a statement had a hook.
- **Fix:** running one has it too. The like gap for files is closed by one test: any call out of the program that is given a `File` or a `Path`, also by a method reference. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** one static call before each such call.
- **Test:** `LateMonitorsIT`, with the uses `kept statement`, `scanner` and `file reference`.
