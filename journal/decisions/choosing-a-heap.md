# Which heap a new process uses

**Problem.** A node or a command is given addresses, and no heap's id. If one address has gone to another heap, two heaps answer. See [the bug](../bugs/reused-address-joins-other-heap.md).

**Rule.** A heap accounts for an address if it answers there, or lists it as a present or a former one. The heap that accounts for the most wins, and between equals the one that answers at more. A tie is refused, unless both list the same servers. The first version refused that too, and so hid the better message for a stripe that was created anew, which `StripeSetupIT` caught.
A node decides at once if a heap accounts for all, as it does in most clusters. Otherwise it waits until each has answered or failed once.

Only the first of the other options was built.

| Option | Why not |
|---|---|
| Also wait for a second answer that agrees | It would cover two clusters that list the very same names, with a stale DNS entry between them. But it changes every node's start, and so every simulated run: one of the first nine classes then missed a bound, with 179 for 175. The Kubernetes manifest's names have their namespace, so they differ |
| Go by the majority of answers | A heap that has left two of its three addresses loses to the one that took them. Its list of former addresses says better |
| Refuse whenever two heaps answer | One stale address would keep every new node out of a healthy heap |
| Demand two answers | The manual says that one address that is up is enough |
| An id in the cluster's file | It is a new setting, and every restore or recovery changes the id |

**What no rule can do.** If the right heap's servers are all silent, and another answers at one address, the process sees just what it would see with a right list that has two dead entries. The manual promises that it then joins.
