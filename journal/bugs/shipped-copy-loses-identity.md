# shipped-copy-loses-identity: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** after shipping, `==` was false for a box, a value inside a constant, `Instant.MAX` and an interned input. A constant comparator did not equal itself.

**Cause:** only strings, objects and whole static fields were sent by identity.

**Fix:** boxes are numbered like other inputs. A value inside a constant goes by its hash, and one of the JDK's by its field's name, so those
sections still ship. `intern` traps, and so does reading a constant comparator when one of its class is an input.

A delegated answer carries a constant's copy and hash, and the caller takes its own if that matches.

**Tests:** `ShippingIT`, `CallersContextIT`. **Cost:** a section that returns one of two equal values in the same constant stays in place.
