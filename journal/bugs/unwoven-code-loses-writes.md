# Classes that the JVM never showed to the agent lost their writes (partly fixed)

- **Found** by a model-run reading of the manual's limits. A class loader's helper raised an element of a shared array, and no other node saw it.
- **Cause:** the JVM calls no transformer for a class that loads inside one, as when a loader serves the agent a class file. Nor can a hidden class be changed, if an earlier agent has defined it.
- **Fix:** `Definitions` notes the first kind, and has it woven before the outer definition returns. Its instances cannot be shared, which throws. The second kind ends the JVM at the start, if it is in the named packages.
- **Left:** an earlier agent's hidden classes and running calls outside those packages, which are that agent's own. The JVM lets nobody change them. `aCallThatAnEarlierAgentHasBegunChangesASharedArray` is expected to fail.
- **Tried** in `0050c129`: ending the JVM at the start if a thread is in any class that needs weaving. That also stopped an agent whose thread uses only its own arrays (`suchACallMayGoOnWithUnsharedArrays`), and it depends on where the thread is at that instant. It was removed.
- **Cost:** one retransformation for each such class.
- **Tests:** `EarlyClassesIT.aClassThatALoaderLoadsWhileItServesTheAgentIsWoven` and `aHiddenClassThatAnEarlierAgentDefinedStopsTheStart`.

## A second reading

A second, model-run reading found a real attempt, but no proof that this cannot be fixed. Comparing shared arrays with a shadow copy is untried, and was not checked against how arrays are held.

## A warning

An earlier agent's thread that will be given a shared array looks, at the start, just like one that will not. So the start only prints a warning for each `-javaagent` that comes before OneHeap's, without that agent's options.
`EarlyClassesIT.theStartWarnsOfAnAgentThatComesFirst` tests it.
