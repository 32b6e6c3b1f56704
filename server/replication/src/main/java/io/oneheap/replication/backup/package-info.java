/**
 * Hands out a snapshot as a backup, and verifies and restores backup files.
 *
 * <h2>How backups work</h2>
 *
 * <p>The formats behind {@code oneheap backup}, and the method of a backup that follows.
 *
 * <h2>A backup file</h2>
 *
 * <p>The file is a header, and then each stripe's snapshot in blocks. Its format version is 1.
 *
 * <pre>{@code
 * magic:8 version:4 stripes:4 crc:4  heap:8 begunMillis:8 (view:8 position:8 bytes:8)* crc:4
 * }</pre>
 *
 * <h2>How a moment is found</h2>
 *
 * <p>A moment is every batch up to one stamp, as for {@code heap.snapshot}. The follower asks all
 * the actives three times, and each answers once a mirror has confirmed its view.
 *
 * <ol>
 *   <li>The highest stamp that any has saved becomes the moment's.
 *   <li>Each is shown that stamp, and answers once it has saved all that it will ever stamp up to
 *       it.
 *   <li>By the third answers, the logs have the outcome of any part whose commit another stripe has
 *       forgotten.
 * </ol>
 *
 * <p>It then copies each log that far from a mirror. A restore applies the records up to the stamp,
 * and after that only outcomes. Stamps do not order a <i>turning point</i>, such as a verdict on
 * garbage or a change of the stripes, with other stripes' records. If any stripe passes one
 * meanwhile, the follower asks again.
 *
 * <h2>An archive's files</h2>
 *
 * <table>
 * <tr><th>File <th>Contents
 * <tr><td>{@code head}
 *     <td>The bound, and which moments count. It is replaced after all else is forced
 * <tr><td>{@code chapter-N}
 *     <td>Consecutive moments that start from the same snapshots
 * <tr><td>{@code snapshot-STRIPE-POSITION}
 *     <td>One stripe, in the format of a backup
 * <tr><td>{@code log-STRIPE-POSITION}
 *     <td>That stripe's blocks, as its servers have them
 * </table>
 */
@NullMarked
package io.oneheap.replication.backup;

import org.jspecify.annotations.NullMarked;
