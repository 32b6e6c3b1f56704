# A block's change to a copy was saved apart from that block

## The problem

A worker took a seat in a block: `train.free--` on a shared object, and `seats.append` on a copied attribute. Three passing tests in `CopiesIT` showed the halves saved apart.

| The worker | Saved first |
|---|---|
| Got the copy in a way that tied it to no request | The shared half |
| Was in its block as the request ended | The copy |
| Kept the copy, and was in its block as a later request ended | The copy |

## Options

| Option | Verdict |
|---|---|
| Compare each copy on the node at each block | Not built. Every block pays for every session, and it still cannot tell whose change it sees |
| Tie a thread to a copy when it reads one | Not built. A reader of an object that carts have in common would be tied to all of them |
| Save or refuse at each write | [Built earlier, and undone](late-change-to-copy-is-lost.md#a-barrier-was-built-and-undone). One write does not tell where a change ends |
| Take the session's lock at a block's first write | Not built. A page that only reads would wait for the block, and `atomically` keeps such a lock to its end |
| **Note the writer at each write, and act only in a block** | Chosen. A block does tell where its change ends, and writes outside blocks stay as they were |

[The earlier argument](../decisions/rule-share-or-refuse.md#an-independent-attempt-to-break-it) for a limit assumed no hook on the write. The barrier had failed for what it did at the hook, and only outside blocks.

## How it works

`ChangeWeaver` hooks the application's writes, but only if it has the starter. `WatchedWrites` leaves at once for an object with no identity hash, since each watched one has one.
A block's first write makes a `Claim`. The claim lists the objects that the block has written, so a request can tell that none of the changes is its own, and leave them to the block.

Each of these came from trying to break the design:

| Attempt | Answer |
|---|---|
| A request changes the copy, starts a task that does too, and ends. Refusing mixed changes would fail that common program | The first write waits for the dispatch to end |
| Two blocks under different locks would each wait for the other at their ends | A claim is exclusive, so they take turns |
| One block changes two copies, and the second cannot be packed. Leaving the session's lock would publish the first | The section is failed before any lock is left |
| A block begins its change while a request is packing | The request looks for a claim after packing |
| A body of `atomically` leaves its locks before it is undone | Its claims last until the call ends |
| The worker changes a part that the request has only just added | The hook also gets what is stored, and watches that until the next save |
| A watched object becomes shared | It is no longer the copy's concern |

**A wrong step.** The helper that lets a block finish was first called `awaitBlocks`. The agent takes any call named `await…` for a wait, so each save ended its page's moment. `ContainersIT` caught that.

**The price.** A request that waits for an untied worker's block, which changes both a copy and a shared object, now fails. It already did for a task of its own.
So does a block on a copy that is outdated or that the node has let go, whose change used to be lost. The hooks' time was not measured.

## What is left

A change inside a library or the JDK that no hooked call names: a `Formatter` on a copied builder, `drainTo` into a copied list, or `setValue` on an entry of a library's `HashMap`.
That has [its own entry](library-changes-copy-unseen.md).
