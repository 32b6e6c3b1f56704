/**
 * The log's list of the nodes that may hold each lock, as every server keeps it.
 *
 * <h2>Who may hold a lock</h2>
 *
 * <p>From level 3 the log lists, for each node, the locks that it may read and those that it may
 * write. A grant leaves only once its entry is held.
 *
 * <table>
 * <tr><th> <th>
 * <tr><td>A node is listed
 *     <td>As it joins a lock's queue, while the holder is recalled. For a free lock it waits one
 *         round trip to a mirror. A creator is listed ahead of the batch that shares its object
 * <tr><td>It is struck off
 *     <td>0.5 to 1 s after it last had or awaited the lock. So nodes that take turns are listed
 *         once
 * <tr><td>A <i>blanket</i> lists it for all objects' locks, or all buckets', in one mode
 *     <td>While it takes over about 250 such free locks a second. It then waits for no entry, but
 *         holds up all of that kind if it is missing
 * <tr><td>It is listed for everything
 *     <td>For 1 to 2 s after it joins. Also after its check-in if the list was in <i>doubt</i>,
 *         which takes about 5 s more for a million grants
 * </table>
 *
 * <p>The list is in doubt when the level rises, when a lone server starts, and after a vote that
 * needed all three servers, which may have lost held records. The active logs "The log says which
 * locks each of N nodes may hold" once no blanket is left.
 */
@NullMarked
package io.oneheap.stripe.listing;

import org.jspecify.annotations.NullMarked;
