# A stored static constant was another object in every other JVM

- **How it showed:** `seat.holder == Customer.NOBODY` was false in the next JVM, and so were `equals`, look-ups and `compareAndSet`.
- **Cause:** The constant was shared as a plain object, and each other node had its own as well.
- **Fix:** The agent notes what each initializer puts in a static final field. `StaticConstants` stores one that compares by identity as its field's name if it is deeply immutable, and refuses it otherwise. A root's own value is exempt. Copies that are already stored stay copies.
- **Test:** `LocalStateIT`.
- **Cost:** A weak entry for each such field, and a look-up for each object that is shared.

A name alone would be a new wrong answer for a constant that holds its node's id: every node would take the stored one for itself. So a shared copy goes with the name, and a node whose constant has other data reads that.

An empty array goes by name too. One with elements is still shared as any other, since refusing it would stop every class that starts from a table of defaults. A constant with an `equals` is still copied. By name, a release that changed a fee would change it in every stored booking.
