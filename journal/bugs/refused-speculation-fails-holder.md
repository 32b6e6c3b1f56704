# A speculation that was never saved failed the lock's holder

## The problem

A [speculation](../../client/node/src/main/java/io/oneheap/node/engine/delegation/package-info.java) writes a collection, or an object that its thread has used, as a draft. Once sent, that is one of the node's unsaved edits, and other threads' writes are checked against it.
But it may have had no right to write. A node speculates on a lock that is being recalled from it, while another of its threads is still inside.
That thread, which had done all correctly, got "would overwrite a change that this thread never saw". Old copies could also lead a run to an object that has since passed to another lock.

It was found by reading, and was in no release. Random runs had missed it, since few of their speculations draft the train.

## The fix

A write waits for the result of a speculation on its object, and a run does not leave if another thread has a draft of what it drafts. Reads do not wait.

| Not chosen | Why |
|---|---|
| Excusing a speculation whose lock the writer holds, as for a declined call's run | It leaves the object that has passed to another lock |
| Sending none while the node has the grant | The same |
| Waiting where the conflict is found | There are four such places, and most cannot wait |

`SpeculationScenariosTest.aSpeculationThatWillBeBlockedDoesNotFailTheLocksHolderOnItsNode` has both orders.
