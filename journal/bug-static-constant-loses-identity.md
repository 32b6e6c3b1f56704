# A stored static constant was another object in every other JVM

- **How it showed:** `seat.holder == Customer.NOBODY` was false in the next JVM, and so were `equals`, look-ups and `compareAndSet`.
- **Cause:** The constant was shared as a plain object, and each other node had its own as well.
- **Fix:** The agent notes what each initializer puts in a static final field. `StaticConstants` stores one that compares by identity as its field's name if it is deeply immutable, and refuses it otherwise. A root's own value is exempt. Copies that are already stored stay copies.
- **Test:** `StaticConstantsIT`.
- **Cost:** A weak entry for each such field, and a look-up for each object that is shared.

A name alone would be a new wrong answer for a constant that holds its node's id: every node would take the stored one for itself. So a shared copy goes with the name, and a node whose constant has other data reads that.

An empty array goes by name too. One with elements, and a constant with an `equals`, are shared as any other object. A refusal would stop every class that starts from a table of defaults, and a name would take away a lock and writes that are right today.
So `ConstantTwins` gives each an identity hash made from its field's name, which the heap keeps. The woven `==` and `compareAndSet` take two objects with that hash and equal contents for one. That costs each false `==` a comparison of classes.

A number or a time has no slot for a hash. `ConstantValues` takes one from the heap for any equal constant, so an equal one that was made with `new` and stored is `==` too. Sending it by name would be exact, but a read would then run the initializer of a class that the reader may never use.

Left: a library's `==`, a constant that is one of the JDK's collections or other values, and a constant that was hashed before its field got it. A copy that an earlier release stored has no trace of its field, and is byte for byte an equal object made with `new`, so no fix can tell them apart.
