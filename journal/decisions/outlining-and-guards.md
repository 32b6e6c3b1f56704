# Outlining sections, and guarding them

## The problem

A plain lock served 2,064 requests a second on 200 nodes, because it moved for each turn.
`@Delegated` was fast, but needs a mark, splits a batch, and trusts the programmer to keep statics and
I/O out of the body. With no mark there is nobody to trust, so a shipped section must give exactly what
it would give in place.

## Proof or guards

A survey of 861 writing sections in 14 jars, and 128 in teaching applications, gave these shares.

| Option | Jars | Applications | Verdict |
|---|---|---|---|
| Prove statically that a section has no outside effect | 35% | 30% | Needs a call graph, and fails on any rare path |
| Guards at run time, with clocks and constants | 37-58% | 41-52% | |
| **And inner shared locks** | 50-80% | 58-71% | Chosen |
| And logging replayed by the caller | 51-82% | 89-95% | Not built: it would reorder lines between threads |

## Twins

| Question | Choice | Instead of |
|---|---|---|
| A method's twin | It calls the method, which finds its lock held. `@Delegated` uses the same twin, which replaced its reflection | A copy: twice the code, and other stack traces |
| Frames | A twin keeps the method's variable numbers, and sets those it does not need to zero. So the frames are copied as they are | Computing frames, as the prototype did, which needs every class's supertypes |
| A twin's signature | One `Locals` in, one out | Typed parameters: reflection on the class would load the type of every variable, even an optional dependency. `Object[]`: the array pass would hook it |
| Atomics, `merge`, `compute` | One twin in the runtime, with the function as a value | Outlining the call site, which misses libraries and needs frames with half-made objects, as in `new Order(ids.incrementAndGet())` |
| A site on the wire | Its name, about 55 bytes | A hash: a holder that had not loaded the class could not find it |

## Guards

A guard tests the class of the current thread. These are the best of 15 rounds on a busy machine,
JDK 17, in ns.

| | Before | With offers and guards |
|---|---|---|
| Two static reads in a loop | 0.26 | 0.26 |
| `==` in a loop | 0.10 | 0.10 |
| A synchronized method, unshared | 18.2 | 18.6 |
| The same on an idle shared lock | 180 | 179 |

That run had escape analysis off, and both allocated 280 bytes for each shared lock. With it on, the JIT
removed 64 to 112 of those bytes before, and 16 to 32 after.

- **Constants.** A call carries a hash of each final field that its site has read. Sending the values
  would also work where they differ, but needs a cast that the class may not be allowed to make.
- **Random numbers trap**, though no single draw could be told apart. A section that logs on one draw in
  100 would trap then, draw again in place, and log on one in 10,000.
- **Initialisers.** Suspending the guards is not enough: an initialiser's shared writes would be undone
  with the section, and the class would stay initialised. So it runs on a strand of its own. That strand
  could wait for the executor's lock, so a section also traps before it starts one. The caller then runs in
  place and becomes the holder.
- **Inherited library code** can be reached through any JDK interface. Overriding it in each class would
  show in reflection, so the check is on the object, as the section first reaches it.
- **Time.** Only twins' loops watch the clock. A check in every loop of the program was not worth its risk to the JIT.
- **Clocks.** "Time as sent, plus time since arrival" can go back between two calls of one node, if the
  second was slower to arrive. The holder keeps each caller's best estimate instead.
- **A stored argument.** Creating it under the caller's id would need a new kind of batch. Sharing it
  first needs nothing new, and no program can tell, because it never changes.

## What the tests found

- ecj compiles an empty `synchronized` block with no handler, and the agent had always refused such a
  method. The generator found it in its first method.
- With two nested `lock()` calls on one lock, a twin ended at the inner `unlock`, inside a monitor.
  Such a block now has no twin.
- My first hash of a constant map went by its entries, so it took an unmodifiable view of a local
  `HashMap` for immutable. I found that by reading, and `ShippingIT` now has the case.
- `%h` hashes an argument that the guard took to be only printed, and each JVM shuffles a `Set.of`. Trapping wherever a section
  meets such a set would keep every price table in place. So the guard is on the calls that show an order, and lookups still ship.
