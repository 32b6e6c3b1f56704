# A bean's monitor was local in a snapshot

- **Found by:** a model-run reading of the Javadoc.
- **Showed:** in a snapshot, a `@Delegated` method or a request on an unlocked path, the monitor kept out only its own node.
- **Cause:** such a strand may take no lock.
- **Fix:** a second strand holds it. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** such a block now waits for other nodes. It still reads the snapshot's moment, and its `notify` wakes only its own node.
- **Test:** `MonitorOrderIT`.
