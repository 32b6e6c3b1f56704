/**
 * Immutable collections, read-only views and comparators, which are copied into a slot as values.
 *
 * <h2>Comparators</h2>
 *
 * <pre>{@code
 * new TreeSet<>(Comparator.comparing(Item::price).thenComparing(Item::name).reversed());
 * }</pre>
 *
 * <table>
 * <tr><th>Can be shared <th>Notes
 * <tr><td>What {@code Comparator}'s own methods return, {@code Collections.reverseOrder} and
 *         {@code String.CASE_INSENSITIVE_ORDER}
 *     <td>If their arguments can be
 * <tr><td>A lambda or method reference in the agent's packages
 *     <td>If it is a {@code Comparator}, {@code Function}, {@code ToIntFunction},
 *         {@code ToLongFunction} or {@code ToDoubleFunction}. What it captures is shared with it
 * <tr><td>A woven class or an enum
 *     <td>
 * </table>
 *
 * <p>The heap knows a lambda by its top-level class and its bytecode, without lines or the names of
 * variables. A new version of the program may move it within that class, and rename the class. If
 * the new version has no lambda with the same code, a call that needs the comparator throws;
 * iteration still works. Renaming what the lambda uses counts as other code. For an order that must
 * outlive such edits, write a named class, and never change how it sorts.
 */
@NullMarked
package io.oneheap.runtime.collections.values;

import org.jspecify.annotations.NullMarked;
