# Finding and mending one object

## The problem

A booking service was built and run as a new user would. It lost nothing, but its operator could do little:

- `object` took no key and listed 10,000 entries at most, so one booking among 318,000 could not be reached.
- Locks and record keys printed as `SeatMap @800594312`, which does not say which train is hot.
- No command wrote. Removing one bad entry took a Java program with the agent.
- On a healthy heap, `locks` began with two of the starter's own locks, awaited for minutes by every other node.

## Who makes the change

Only the first was built. The others were rejected on paper.

| Option | For | Against |
|---|---|---|
| **The command joins as a node, and writes slots** | No change to the server, the protocol or the log. Locks, failover, several stripes and unknown outcomes are the node's own code | It lacks the program's classes, and repeats three layouts of collections |
| A new order, which the active turns into a batch | Needs only `operator.pem` | A second way to take locks and commit, also over stripes, and a new level |
| A running node does it on request | Has the classes | Every node needs a listener. It fails when the bad object keeps nodes from starting |
| The command loads the application's jar | Real `Map.remove` | Nested jars, registered values and the agent's packages, at night |

A server admits only `application.pem` as a node. Admitting `operator.pem` would have let every existing holder write, so the command needs both files.

`MendingIT` has real nodes read back each kind of value and collection, which keeps the repeated layouts and hashes in step with the runtime's.

## Types, without classes

The type table has each field's declared class, but no type argument, no `final` and no enum constant. So a new value must have the class of the present one.
A misspelt constant would have made every node's read throw. Nodes therefore now list an enum's constants as its "fields", in the batch that already registers the type. Older nodes never look at them.

References cannot be set. The collector relies on no node naming an object that it has not reached, and a typed id could be garbage.

## Finding a key

A key's hash leaves out its class, so a text has at most five possible hashes: as a string or constant, a value stored as text, a quoted string, a character or boolean, or a number.
A flat record has their product, some tens of reads. Only nested records and keys with their own `hashCode` need a search. That is automatic up to 10,000 entries, so that a typing mistake does not read 3 million.

## Naming a lock

Fields alone do not name a `SeatMap` that holds only an array, so a path from a root is needed. The walk of `usage` takes 12 s for 10 million objects, and first lists every bucket of every map.
The search here is bounded at 400,000 references, and goes first where the product of siblings on the way is smallest. Hot locks are few by nature, so they are near the front.
The console gets no labels, since `monitor.pem` may see no stored value.

## The log

A line in a server's log could not be saved together with the change, and would need a new order. An entry in a root's map is in the same batch, so it also answers whether a command that was cut off took effect.
It holds old values, which may be personal, so it is an ordinary map that `remove` can prune. Its cost is that a full store may refuse the change.

## Tried from the archive

Single runs on four cores of an overloaded machine, so only the counts are firm.

- Two stripes with TLS, and 320,000 bookings: `object --key` took 1.4 s for a string and 1.3 s for a record, with the JVM's start. Removals went through a killed active.
- 034860e4's servers, with one old node and two new ones adding to one object: three `set`s of its volatile field were saved, and all 95,377 additions were there.
  Setting the counter itself is refused, as it should be, since it never holds still.
- An enum that only old nodes had stored could not be set, since nobody had listed its constants.
