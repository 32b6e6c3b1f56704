# The layout of the server

**Problem.** One package held the core, the process and the operators' client, and 13 of its classes
formed a cycle. `Member` and `Feed` held every feature's state, so each feature needed the others.
Operators had three protocols, with their requests and answers written out again in the clients.

## State about a node

| Option | Outcome |
|---|---|
| Keep the fields on `Member` and `Feed`, and make them public | Rejected: the cycle stays |
| Slots on the member, indexed by feature | Rejected: casts, and no reader can see who owns what |
| An object for each feature: `BatchWindow`, `NodeLocks`, `NodeCopies` | Chosen. `AdmittedNode`, in the top layer, ties them to a lease |

The cost is one look-up by connection number for each fetch, grant and saved batch, and it was not measured.

`copies` and `locks` were meant to share a layer. But a grant brings copies, which must go ahead of it in
one backlog, so `locks` lies above `copies`. An interface between them would have had one user and one implementation.

`NodeSession` still takes every feature's messages. Each method only checks the connection's phase
and forwards, and a class for each feature would need a second set of forwarding methods.

## Operators

`Request` writes a request, reads it for the server, and names the reader of its result. Every reply is
a result or a refusal, where only orders could be refused before. JSON was the other option. It would
have added a library to the core, and objects and snapshots travel as bytes in any case.

The protocol is in `protocol`, so `admin` needs no part of the core. `cluster` compiles against `admin`,
and has the server only at run time, because it starts real server processes.
