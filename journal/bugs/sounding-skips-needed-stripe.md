# A read was stale after its stripe's lease had lapsed (fixed)

- **Found** twice by a model acting as a tester of the core, as `cut-node-renders-old-value` and `slow-link-reads-old-volatile`. The second was a regression.
- **Showed:** on a node that was cut off from one stripe, 48 of 115 renderings missed a change that was saved before they began. On a link with 2.55 s of delay, 15 of 24 plain volatile reads did.
- **Cause:** a sounding waits for no stripe whose lease has lapsed, so that an outage spares renderings that do not need it. But it then counted as that stripe's answer too.
- **Fix:** a sounding notes which stripes answered. A lock or a volatile read needs its own stripe's answer, waits for it as for any reply, and sounds again if the last sounding lacks it.
- **Test:** two in `RenderingScenariosTest`.
- **Cost:** one more round trip, for a rendering that began in an outage.
