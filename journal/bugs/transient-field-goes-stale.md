# Transient fields gave wrong results (`transient-field-goes-stale`)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A cached total stayed old on one node, a running total differed between nodes, and `transient int percent = 100` was 0 on the second.
- **Cause:** A transient field stays on its node, whether or not it is state.
- **The rule:** an unlisted transient field gets data only as a cache, which a method works out from its object. Any other write of data throws, locked or not, and names the line that makes the field shared or local.
  Services, loggers and tools' own fields are left alone.
- **Test:** `LocalStateIT`.
- **Cost:** A program whose transient data is meant to be local has to list it. So has one whose cache is guarded by a flag.

| Tried | Result |
|---|---|
| Sharing every such field | A second node saw `started` and never began its worker, an unlocked cache threw, and a password reached the servers' files |
| Knowing a cache by its values: a first write, of something other than zero | It threw for a total of 0, an empty list, or the loser of a race, so a program passed its tests and failed later. `Fills` knows the write by its place in the code |
| Refusing only under a shared lock | It spared a `started` flag, a hit counter and a memo that are meant for each node. But one that is meant for all has the same code, and went stale in silence. No check can pass the one and refuse the other, so the program has to say |
| Refusing every write but one that follows a test of the field | It passed `if (!isUsed) isUsed = true`, so each node would honour a coupon once |
| The same, and only for a value that comes from the object | Chosen. Refusing only `boolean` would pass `state = 1`, `owner = user` and `usedAt = now`, which are the same flag |

A wrong guess was that a cache always reads its object. `text + "!"` compiles to a constant if `text` is final, and an existing test caught the refusal.

Clearing a field that is no cache is allowed, since no node can have data in it.

## An independent attempt to break it

| What still gave each node its own data in silence | Fix |
|---|---|
| `deadline = now + ttl`, `label = seat + user` and `token = seat + randomUUID()` passed as caches | `OutsideInputs` looks at all the filling code, and the class's methods that it calls. Following only the stored value would miss a `StringBuilder`, and a branch on an argument |
| A setter's first write to a cache | It must follow a test of a transient field. Allowing only `Fills.include` would refuse `if (text == null \|\| text.isEmpty())` |
| `Field.set` and a method handle | They make the setter's check |
| A field updater or a `VarHandle` | Refused, as for a shared field |
| An `AtomicBoolean`, which has no `equals` | It counts as data |

**Left open:** each node fills a cache for itself, once. If the fields change afterwards and nothing clears the cache, or another class's method brings in the time, nodes differ.
So does a deserialized copy in one JVM. A right cache of a list that is never changed again has the same code, and an interface call can lead anywhere.

## A field that its class never uses

Refusing every write broke `shipped-section-uses-holders-state`, which sets `quote.region` with no lock, and reads it on the same node. At the write, that program looks like one whose second node reads the field later.
So a rule that lets the write pass must save something.

| Option | Result |
|---|---|
| Save the value | It puts a transient password in the servers' files |
| Only the node that shared the object may use the field | It needs no saved state, but other nodes could not read a field that nobody has written |
| Save one claim for the whole class | After a restart no object's field could be used |
| Add a shared field for the claim to the class | Built. Reading a stored object then extended the type table, and `StoredRailwayIT` could not open a backup in a full store |
| Save a claim in a slot of the object that is added when needed, and throw at any other node's use (`FieldOwners`) | Chosen |

The claim is written as a volatile field is, and read as a plain one, so a reader waits for nothing. Under a write lock it would split the block, so there the write is refused.
The price is a later exception: at the second node's use, or after a restart, when the value has gone. So a field that its class does use, such as a flag or a counter that every node's calls will reach, is refused at its first write.

## A cache whose source changes

A model-run reading of the limits did not accept the comparison with a deserialized copy: one JVM has one object, and one answer.
A write to a shared object's field now throws if an unlisted cache is worked out from it (`LocalStateIT.aFieldThatACacheIsFilledFromCannotChange`, which had asserted the two answers).
That also refuses a program that sets the field after sharing, and before any node's first use. Each write costs one more load.

That left a change to another object, such as a list that the cache is made from. Refusing every cache that reads one would fail the right programs whose list never changes.

`faaafd2f` had the first node that fills a cache save a digest of its value in the object. Any node that worked out another value threw, and that test passed. It was removed, for these reasons:

- A release that edits the filling code, say a label's format, could use no older object (`EditedCachesIT`). `aLazyValueMayBeZeroOrEmptyOrWorkedOutTwice` failed too.
- Each first fill, which only reads, waited for a save.
- A cached secret, such as a decrypted PIN, could be guessed from its digest in the servers' files.

## A digest of the value, again

"A fills, the list changes, B fills" and "the list changes, B fills" look alike to B. So any fix must save a trace of the first fill. Only the last of these was built:

| Option | Why not |
|---|---|
| Fill again when a source changes | One JVM keeps the old value |
| Refuse such a cache at its first fill | It fails every cache of a list that never changes |
| Save the trace only when the source changes | No writer waits for the nodes that have a copy, so B could fill first |
| A digest of the slots that the fill has read | It refuses right caches, and late: that of a first element after an addition, or of one price after any other is put in its map |
| A digest of the value | Chosen. It throws only where two nodes do differ |

`CacheDigests` answers each fault of `faaafd2f`:

- **Edited code.** The digest comes with a hash of all the program's class files, the Java release, the locale and the time zone. Another release replaces it, as a deploy empties one JVM's caches.
  A hash of the filling code alone would miss an edited `toString` that the JDK calls.
- **Secrets.** `FillingCode` follows the fill. It is digested only if it rests on nothing but the heap and the program's code, from which anybody could work it out.
- **Sums and maps** that grow after their first store are digested where the filling code ends. A shared object counts by its id, so a live view always passes.
- **The save** is made once for each object and release, and only if a source can change. It needs no lock of the program's, and splits no block. A snapshot saves 256 at a time as it ends.
  A fill before its object is shared or saved goes along with the object. In an outage or a full heap the getter works, and saves nothing.
  The write takes a lock that no other node wants, and a lost race refuses its batch: in 200 races of two nodes, exactly one passed each.

The first hook stood behind the label where a fill ends. A stack map may name that label for a `new`, so such a class failed to load. It now stands before it.

**Cost:** that first fill waits for a save, and the object grows by a slot. A node reads its class files once, to hash them. Neither was timed.
The exception comes at the second fill, and not at the change.

### What a second attempt to break it found

With three nodes in turn, and 034860e4 as the control:

| It showed | Fix |
|---|---|
| 7 of 21 caches threw though nothing had changed. They rested on the order of a `Set.of`, on identity hashes or on a shuffle | The digest has a part for the sources (`SourceDigest`), and a fill throws only if both parts differ. A digest that ignores order was not built: it would miss a ranking that has changed, and still refuse a hash code |
| A block changed the list and filled the cache, and its node died, or its atomic body was undone. The digest was saved and the change was not, so every later fill threw | Such a digest is saved after the block's writes, and an undo empties the cache. Putting it in the block's own batch was not built, since another node's fill could then refuse that batch |
| The first fills of 5,000 objects took 22.5 s, against 0.8 s | A thread waits for 256 in a row, and the rest are saved in batches behind it: 2.6 s. One run each, on a busy machine |

The sources are hashed by content, along the fields that the filling code reads, or that `toString` and its kin do. Beyond 2,000 values, or at a clock or a concurrent object, they count as changed.
So a cache whose order each JVM chooses still throws if its sources are that large, or if another plain field of one of them has changed.

**Left:** nodes still differ in silence if the fill may be secret, if they run different releases, if the first fill could not be saved, or if it came before sharing and was made from a set or a map, whose order may then change.
So do two fills that race and do not wait, once, and a node that ends before it has saved such a digest leaves none. `ChangedSourcesIT` has the tests, and `suchAValueIsTheSameOnAllNodes_orIsRefused` is expected to fail.

A second, model-run reading agrees for a fill that may be secret: any trace that another node can compare, a reader of the servers' files can test guesses against, unless the nodes are given a key. The fills that do not wait are a choice of speed.
