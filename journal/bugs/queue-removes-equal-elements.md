# queue-removes-equal-elements

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `[a, b, a, c].removeIf(x -> !seen.add(x))` left `[b, c]`, and an iterator whose element had been polled removed a later equal one. Unshared queues did it too.

**Cause.** The verdicts became a set of values, and every match was removed.

**Fix.** An element now has a place that no other ever gets: its chunk, and a number in it. A removal leaves a null in the chunk, and a chunk takes at most 128 elements in its life. `Occurrences` removes by place. A priority queue has no places, so it removes as many of each element as were chosen, which is all that the JDK's can tell apart. `removeIf` on a queue that the JDK keeps in an array runs its filter under the lock, as there.

**Options.** A ticket beside each element would have changed stored chunks, and converting one grows a full store. Counting removals at the head cannot follow two threads that both remove from the middle. Nulls need neither: a stored chunk is already a valid new one.

**Left.** A queue that 54028c1 stored as one deque has no places. Its iterator throws if the queue has changed and the element has a twin. It cannot tell that a unique element was taken and put back.

**Cost.** A queue makes one new chunk for every 128 elements even when it stays short, and finding an end passes up to 127 nulls. An older release cannot read a chunk with nulls.

**Test.** `BulkQueueCases`, the first two tests.
