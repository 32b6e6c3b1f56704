package promises.judge;

/**
 * What was acknowledged while only two servers took writes outlasts damage to one of their disks.
 */
record DiskChecks(Record record, Verdicts verdicts) {
  void check() {
    for (Window exposed : Window.scoped(record, "two-copies")) {
      for (Call call : record.calls.values()) {
        if (call.ok()
            && call.kind.equals("bystander")
            && exposed.surrounds(call.start, call.end)
            && exposed.concerns(call.node, record.stripeOf(call.key()))) {
          verdicts.that(
              "damaged-disks",
              call.places.size() == call.keys.size(),
              "lost with " + exposed,
              call);
          verdicts.reach("bystanders' writes that were left on one good disk", true);
        }
      }
    }
  }
}
