/**
 * The JDK's collections, made shareable. Woven code creates a {@code Shell}: a generated subclass
 * that is the plain JDK collection until it is shared, and then forwards every call to a {@code
 * Backing} that keeps the contents in the heap.
 *
 * <p>A change ships only the slots that it touched. No hash code leaves a JVM, since enums and
 * identity hash differently in each. What cannot follow a collection into the heap, such as an
 * iterator that was open then, throws.
 *
 * <h2>Collections in detail</h2>
 *
 * <p>The finer rules of shared collections.
 *
 * <h2>Iterators, views and order</h2>
 *
 * <p>These hold for the collections that need a lock.
 *
 * <ul>
 *   <li>The thread's own changes behave as in the JDK: an iterator sees a replaced element, and
 *       throws {@code ConcurrentModificationException} after an addition or removal that it did not
 *       make. It also throws if it is asked to change a collection that another thread has
 *       rearranged. A change that {@code heap.atomically} has undone does not count, but an
 *       iterator that made an undone addition or removal can only read on.
 *   <li>A sublist throws the same at a write, if another node has changed an element in its range.
 *   <li>A map's entry shows later puts, once its thread has made one or has taken another shared
 *       lock.
 *   <li>If one element of {@code addAll}, {@code putAll} or {@code replaceAll} cannot be shared,
 *       nothing changes.
 *   <li>A sorted map or set throws on a node that finds its keys out of order, after a release or a
 *       change in place. {@code toArray} and {@code clear} still work. A priority queue sorts
 *       itself anew instead. So a node's first search or {@code poll} loads every key, unless they
 *       are the JDK's own values in their natural order. Later ones compare only the keys that are
 *       new.
 *   <li>An {@code EnumMap} or {@code EnumSet} stores names, so each node iterates in its own enum's
 *       order. As in the JDK, its iterators never throw. An {@code EnumSet}'s stream takes its size
 *       and its elements in two reads, so hold the lock if another thread may be writing.
 *   <li>{@code BitSet.size()} counts only the words in use.
 *   <li>A {@code PriorityQueue} is the JDK's binary heap, so a change also ships the elements that
 *       it moves.
 * </ul>
 *
 * <h2>Keys of a ConcurrentHashMap</h2>
 *
 * <p>A key's hash decides where its entry is stored, or <i>placed</i>, so all nodes and all your
 * releases must agree on it.
 *
 * <p>A {@code hashCode} of your own may hash the key's own fields, and the strings, numbers and
 * times in their objects. The heap remembers how each class works it out: a later version that
 * hashes otherwise throws, and does not miss entries. A {@code Map.Entry} class of your own must
 * hash as that interface says.
 *
 * <p>A registered value is placed by its text, and is indexed too, so an equal one with another
 * text throws. That takes one more save for each such key that is added or removed. Those saves
 * take turns, and may wait for another stripe. Before a miss or an addition, a node checks its
 * {@code hashCode} of every such key: it reads them all the first time, and then the new ones. If
 * any differs between JVMs, or data format 3 or earlier stored the map, the index is one shared
 * object. Additions then throw once those keys fill 32 MB. If they were already more than that, a
 * look-up of an absent key throws too. An older map escapes that if you copy it to a new one. A map
 * that already has two equal keys keeps both, and throws instead of missing or adding one like
 * them.
 *
 * <p>A record is placed by its components, in order. So a release moves its keys if it adds,
 * removes or reorders one, makes a class a record, or adds or removes an {@code equals}. It may if
 * it changes a helper of {@code hashCode}, or the order of an enum whose {@code ordinal} that uses.
 * Before a node takes a key with a class of yours for absent, it checks that the stored keys are
 * where it would put them, and throws if one is not. Iteration and {@code clear} still work, so you
 * can copy the entries to a new map.
 *
 * <table>
 * <tr><th>The check reads <th>When
 * <tr><td>The whole map, once for all nodes. Other misses on that map wait meanwhile
 *     <td>At the first miss after such a release, and in a map that an earlier release of OneHeap
 *         made
 * <tr><td>Up to 32 keys, to find a hash that differs though no code is seen to
 *     <td>At a node's 1st, 4th, 16th miss in that map, and so on, unless a stripe is away
 * </table>
 *
 * <p>Once two versions have placed a class differently, each miss also needs the stripe of the map
 * itself. A new name for the class ends that. The whole check waits for keys that are about to be
 * saved, and throws if that takes a minute.
 *
 * <h2>Clearing a ConcurrentHashMap</h2>
 *
 * <p>{@code clear} waits for a running function of {@code compute} or its kin, if that key is
 * present. If it is still absent, {@code clear} overtakes the function: the call returns its value
 * and stores nothing, as if it had been cleared at once. If the call is in {@code heap.atomically},
 * that holds until the body ends. The entry is then left out of the batch, or the body is refused
 * if it has written that key again. A {@code clear} in such a body holds these calls up until it
 * ends, and any other write of their keys. If the body is undone, their entries are stored first. A
 * call whose thread has another lock is refused after 5 s. That saves a small count, so a full
 * store may refuse a {@code clear} while such a function runs.
 *
 * <h2>The moment of sharing</h2>
 *
 * <ul>
 *   <li>Map views, reversed views, ranges of sorted collections and their entries stay right.
 *   <li>Iterators, streams and sublists from before throw {@code ConcurrentModificationException}.
 *   <li>A populated {@code ConcurrentHashMap} saves its entries then, in batches of their own. The
 *       caller's other writes stay private. A write on another thread at that very moment is kept,
 *       or throws {@code ConcurrentModificationException}.
 *   <li>If one of those batches fails, the store throws and the caller's unpublished writes are
 *       dropped. The map keeps its entries on this node, and the next use of it, or store of
 *       anything that leads to it, saves them first. No other node ever sees part of them.
 * </ul>
 *
 * <h2>Classes</h2>
 *
 * <p>Woven code makes a subclass of the JDK's collection, lock or queue, but {@code getClass()}
 * gives the JDK's class. That class's private fields and methods throw on a shared one, whether by
 * reflection, a handle or {@code Unsafe}. On an unshared lock or queue, a serializer may read the
 * fields, though not with a {@code VarHandle}, and call {@code writeObject}. Setting a field
 * throws. An instance that reflection makes of it cannot be shared.
 *
 * <p>A synchronized wrapper, a concurrent key set and some views have a class of OneHeap's, so test
 * those with {@code instanceof} and an interface. That class's {@code getName()} gives the JDK's
 * name, so type ids in JSON and XML stay portable. A view has the name of the JDK's commonest view
 * of its interface, and an iterator keeps OneHeap's. Java serialization writes the JDK's class, and
 * {@code clone()} gives an unshared collection. An {@code EnumSet} or {@code BitSet} keeps its
 * class. The key set and values of a {@code LinkedHashMap} are not sequenced collections: on Java
 * 21, use {@code sequencedKeySet} and {@code sequencedValues}.
 *
 * <p>When a node first shares a {@code PriorityQueue}, {@code EnumMap}, {@code EnumSet} or {@code
 * BitSet}, the agent rewrites that class of the JDK, so that it never reads the private state of a
 * shared one. Afterwards each call on any {@code EnumSet} or {@code BitSet} also looks it up by
 * identity.
 *
 * <h2>Synchronized wrappers, copy-on-write collections and skip lists</h2>
 *
 * <p>Each call is atomic across nodes and never stale. A write counts as a release, and returns
 * once it is saved.
 *
 * <ul>
 *   <li>A wrapper takes its own monitor, for reads too, and so do its views. Iterate inside {@code
 *       synchronized (wrapper)}, as in one JVM. Code in the agent's packages must create it, and
 *       its class is a proxy.
 *   <li>A {@code CopyOnWriteArrayList} or set has a lock apart from its monitor, which readers
 *       share. A write copies nothing, and an iterator keeps the version that it began with, even
 *       one from before the list was shared.
 *   <li>A {@code ConcurrentSkipListMap} or set has one such lock for all its keys, so its writers
 *       take turns. It is one object, of at most 32 MB. As in the JDK, its iterators are weakly
 *       consistent, and the program's functions run with no lock. So a change that asks about each
 *       entry, such as {@code removeIf} or {@code replaceAll}, saves entry by entry.
 * </ul>
 *
 * <h2>Walks</h2>
 *
 * <p>A <i>walk</i> is an iterator, a {@code forEach} or a stream. It fetches the elements ahead of
 * its reader, from all stripes at once, each with up to 32 small objects that it refers to. One
 * request brings about 2 MB at most, or a 32nd of the cache. A larger element is fetched when it is
 * read.
 *
 * <table>
 * <tr><th>The walk <th>What happens
 * <tr><td>Would bring over a quarter of the cache, and more than is free
 *     <td>What it has passed is evicted at once, so the rest of the cache stays
 * <tr><td>Is that long, and never looks into its elements
 *     <td>The objects that they refer to stop coming
 * <tr><td>Reads only a {@code ConcurrentHashMap}'s keys, even from its entries
 *     <td>No value is fetched
 * <tr><td>Is a {@code ConcurrentHashMap}'s parallel stream
 *     <td>Each thread takes a page, and fetches its values
 * </table>
 *
 * <p>So sum up a large map as you go: values that are first copied to a list are fetched again, one
 * at a time.
 */
@NullMarked
package io.oneheap.runtime.collections;

import org.jspecify.annotations.NullMarked;
