/**
 * Finds and frees the objects that neither a root nor a node can reach.
 *
 * <h2>Garbage</h2>
 *
 * <p>The stripe frees every object that no root reaches and no node holds. It does so by itself,
 * beside its other work. {@code heap.removeRoot(name)} removes a root, as a write to a concurrent
 * map would, and {@code ./oneheap status} shows the cycles and the freed objects.
 *
 * <h2>What stays</h2>
 *
 * <table>
 * <tr><th>Stays <th>Until
 * <tr><td>Whatever a root reaches
 *     <td>It is unlinked, or the root is removed
 * <tr><td>Whatever a program refers to, even through an iterator over an old version
 *     <td>The node's JVM has collected that reference, or 30 s after the node's lease expires
 * <tr><td>Whatever an open {@code heap.snapshot} can read
 *     <td>It ends, or the node loses its connection
 * <tr><td>Whatever a recent moment can read
 *     <td>5 s after it was unlinked or a moment last asked for an old version; sooner if room is
 *         short
 * </table>
 *
 * <p>So a program may unlink an object, keep it through collections and failovers, and link it
 * again.
 *
 * <p>A node whose lease has expired has a <i>grace</i> of 30 s to rejoin: no cycle frees anything
 * in that time, unless the node had already reported in it, or its doubts stand. Only time in which
 * the stripe can save counts. What is left of the grace is saved, so a failover neither shortens
 * nor restarts it. A cycle that waits for a grace, and finds much that only live nodes hold, starts
 * over once they have been told to let go. So beside a node that keeps crashing, garbage lasts for
 * about two graces, and the store needs room for that much.
 *
 * <p>If the node stays away longer, an unlinked object that only it held is collected. That is
 * never silent:
 *
 * <table>
 * <tr><th>Later use <th>Result
 * <tr><td>A read, even of a map's size or an absent key
 *     <td>{@code CollectedException}, or the right answer for a part that cannot change
 * <tr><td>A read in a moment that opened before the node went away
 *     <td>The same, or the object as it was at that moment, if the node still has that version
 * <tr><td>A write to it, or a release that stores it
 *     <td>{@code CollectedException} or {@code BatchRefusedException}. Nothing is saved
 * </table>
 *
 * <p>Both name the cause and the remedy. An object is never partly there: it goes in one step with
 * all that only garbage reaches. Such a refusal, like any, also fails the node's later batches that
 * depend on an unsaved one.
 *
 * <h2>A cycle</h2>
 *
 * <ol>
 *   <li><b>Mark.</b> The active follows references from the well-known ids, which hold the roots
 *       and the type table, and from each marked map to its buckets. A bucket that names no map
 *       counts as a root. Whatever a batch creates, changes, stores or overwrites during the cycle
 *       is marked too, and so is whatever a node is sent.
 *   <li><b>Report.</b> Each node lists its handles, 512 to a message, and the active marks from
 *       those. Every reference on a node is a handle or lies in a piece, and it lists both, so the
 *       list is complete. A node that does not report holds up the cycle until it does, or expires.
 *   <li><b>Doubt.</b> The active logs the ids of the unmarked objects. That changes nothing
 *       visible. If a rejoined node uses one now, it is marked, and this step is repeated.
 *   <li><b>Condemn.</b> One record, the <i>verdict</i>, makes every doubted object gone.
 *   <li><b>Free.</b> Further records list the condemned ids, and each server frees them.
 * </ol>
 *
 * <p>A dead node's waiters are garbage too, and any node may wait on the same lock. If a batch
 * changes such a condemned bucket, the active first logs a record that frees it.
 *
 * <p>A cycle waits for graces between steps 3 and 4, and saves that its doubts <i>stand</i>: no
 * member holds any of them. A node that rejoins ends that, until it has reported.
 *
 * <p>A failover before the verdict abandons the cycle. If the doubts stand on every stripe, the
 * next cycle adds none, and waits only for what is left of the same graces. If a node rejoins
 * before then, the grace starts again for any member that the new active has served and that
 * expires unreported. After the verdict, the new active does the freeing.
 *
 * <p>The active works in <i>slices</i> between requests. A slice is 512 lookups, one piece of a
 * report, or up to 171 objects to doubt or free, and takes about 0.1 ms.
 *
 * <table>
 * <tr><th>State <th>Slices in each 5 ms
 * <tr><td>Batches are arriving
 *     <td>1
 * <tr><td>No batches, a view's first cycle at under 20,000 batches a second, or the second row of
 *         the next table
 *     <td>8
 * <tr><td>The store grows during the cycle
 *     <td>More, in proportion, up to 24 at the planned growth
 * </table>
 *
 * <p>Marking copies each body that can hold references, unless it is known to have none, so a 32
 * MiB list makes one long slice. Marks take 4 bytes in each object's header. The stack of objects
 * to visit is off the Java heap, at 8 bytes each.
 *
 * <h2>Several stripes</h2>
 *
 * <p>All stripes take each step together, led by stripe 0. Any of them can ask for a cycle. None
 * starts during a move or while a stripe is down, so the others need room for the garbage of an
 * outage, and a failover or a broken link between two stripes interrupts it.
 *
 * <table>
 * <tr><th>Step <th>Across stripes
 * <tr><td>Mark
 *     <td>A stripe tells the owner of each foreign id that it meets, and asks the owners which of
 *         its buckets' maps are live. Marking is complete when two rounds of polls find nothing
 *         new. A chain of references takes a trip over the network wherever it crosses stripes
 * <tr><td>Report
 *     <td>A node lists each id to its owner or, if it cannot reach that one, to the others. So what
 *         it holds stays while any stripe counts it as a member
 * <tr><td>Condemn
 *     <td>Each stripe that has marked nothing more saves a <i>promise</i>, and a request for what
 *         it doubts then waits. Stripe 0 then saves the one verdict, which the others follow, after
 *         a failover too. Moments from before the cycle are lost first
 * </table>
 *
 * <p>A stripe that runs short of room while it follows a long chain takes one in eight of its
 * objects that refer to other stripes as live, apart from buckets. The chain's pieces are then
 * followed side by side. Each cycle takes another sample. Garbage that it reaches waits for a later
 * cycle. After two that free little, a cycle follows the chain until a quarter of its room is gone,
 * and in a full store to its end.
 *
 * <p>A stripe cannot check that another's object exists. So after an expiry the node asks every
 * stripe which of its objects are gone, and refuses to store those. Until a stripe has answered, a
 * release that stores one of its objects waits, and until all have, sections run in place.
 *
 * <h3>An interrupted cycle</h3>
 *
 * <p>Another follows as soon as every stripe is back, at the speed that the last had reached. Nodes
 * report again, and a new active marks from the start. After its first 2 s, it goes as fast as the
 * growth since its stripe last freed garbage calls for. The other stripes keep their marks, by this
 * rule:
 *
 * <p>&gt; From a marking's start to its end, after every batch, all that a marked object refers to
 * is marked, or still to be read, or in the list of foreign ids. Each cycle tells that whole list
 * to the owners before marking can be complete.
 *
 * <p>So a cycle that keeps marks frees nothing that a fresh one would keep. Batches go on marking
 * while a stripe waits. It drops its marks if objects move, if the list passes a sixteenth of the
 * store, if the cycle waited only for a grace, or once the store has grown by half, or by half of
 * its room.
 *
 * <h2>When cycles run</h2>
 *
 * <table>
 * <tr><th>Cause <th>Rest since the last cycle
 * <tr><td>The store has had its <i>planned growth</i>: an eighth of its room or half of its size,
 *         whichever is less. That is at least 8 MiB, or half of the room
 *     <td>None
 * <tr><td>The store is seven-eighths full, or nodes alone hold a quarter of it
 *     <td>0.5 s, plus the time that the last cycle worked
 * <tr><td>Time
 *     <td>2 s, plus 20 times the time that the last cycle worked
 * <tr><td>Time, with no object made and no reference dropped since the last cycle began
 *     <td>Ten times that
 * </table>
 *
 * <p>A full store accepts batches that remove data, and has room again once that data is freed.
 * Garbage takes a few cycles to go, so leave room for what the program discards in that time.
 *
 * <p>While {@code oneheap purge} waits, cycles run as in a store that is seven-eighths full, and
 * mark <i>exactly</i>: what batches and nodes use is marked only after the roots. So the active
 * knows which objects only nodes hold, and follows those from cycle to cycle until none is left. A
 * node that is asked to report in such a cycle speculates no more on its outdated copies.
 *
 * <h2>Caches and the JVM's collector</h2>
 *
 * <p>The active answers each report with the ids that no root reached. The node evicts those, with
 * the stale copies and buckets that refer to them. It also evicts the copy and grant of an absent
 * key that was not used for a whole cycle. Live objects stay cached, and so do new ones that were
 * not yet saved when they were reported.
 *
 * <p>An evicted handle is still reported until the JVM collects it, and a quiet JVM may never do
 * so. A node that holds unreachable handles therefore starts the JVM's collector:
 *
 * <table>
 * <tr><th>When <th>How often
 * <tr><td>The store is seven-eighths full
 *     <td>With a rest of 5 times the run on G1, and otherwise 100 times
 * <tr><td>Nodes alone hold a quarter of the store (1 MiB at least) or its planned growth (8 MiB at
 *         least), and that is over a 64th of the JVM's heap
 *     <td>The same, and ever more rarely if nothing comes of it
 * <tr><td>The rest of that garbage is still shrinking
 *     <td>The same
 * <tr><td>Otherwise
 *     <td>Once an hour
 * </table>
 *
 * <p>The JVM's heap counts without its new garbage. If it is over 512 MiB, the node first waits its
 * <i>turn</i>: a random time of up to 34 s for each GiB, a minute at most, and a quarter of that in
 * the first case. Such a JVM is never collected by the hour, and is paused only in the first case.
 * A runtime without the module {@code jdk.management} counts all of it, and calls {@code
 * System.gc()} whatever its collector is.
 *
 * <table>
 * <tr><th>JVM's collector <th>What the node does
 * <tr><td>G1, the usual default
 *     <td>Sets {@code G1PeriodicGCInterval} for about 16 concurrent cycles. There is no full pause.
 *         A large heap takes one, if it has had 16 young collections since the last run and the
 *         store has room
 * <tr><td>G1 with {@code -XX:-G1PeriodicGCInvokesConcurrent}
 *     <td>Calls {@code System.gc()}, a full pause unless {@code -XX:+ExplicitGCInvokesConcurrent}
 *         is set
 * <tr><td>ZGC, Shenandoah
 *     <td>Calls {@code System.gc()}, which is concurrent
 * <tr><td>Serial, Parallel
 *     <td>Calls {@code System.gc()}, a full pause: they have no other way to collect old objects.
 * </table>
 *
 * <p>With {@code -XX:+DisableExplicitGC}, the node does what {@code jcmd PID GC.run} does in place
 * of {@code System.gc()}. If that would pause the JVM, it waits until the store is full.
 *
 * <h2>Tests</h2>
 *
 * <table>
 * <tr><th>Test <th>Shows
 * <tr><td>{@code GarbageTest} in {@code store}
 *     <td>Marking survives edits of the list that it is reading. Snapshots keep a verdict exactly
 * <tr><td>{@code GarbageTest} in {@code stripe}
 *     <td>A relink or a failover at each tick of a cycle leaves a graph whole or gone
 * <tr><td>The simulator's {@code Garden}
 *     <td>Under every fault, nothing reachable or held is condemned, and all else is freed.
 *         {@code GarbageSabotageTest} shows that these checks can fail
 * <tr><td>{@code GarbageIT}, {@code ./oneheap chaos}
 *     <td>The same on real processes, and that no use of a collected object is silently wrong
 * <tr><td>{@code PurgeIT}, {@code MemoryWipeTest}
 *     <td>No file or slab has an erased text after a purge, under load and through a failover
 * <tr><td>{@code ChurnIT}, {@code LockNamesIT}
 *     <td>Memory and disk level off while sessions come and go, and while lock names are used once
 * </table>
 */
@NullMarked
package io.oneheap.stripe.garbage;

import org.jspecify.annotations.NullMarked;
