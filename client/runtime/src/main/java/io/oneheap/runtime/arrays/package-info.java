/**
 * Shared arrays: their elements, and their passage to code that is not woven.
 *
 * <h2>Arrays and the JDK</h2>
 *
 * <table>
 * <tr><th>A shared array goes to <th>What happens
 * <tr><td>A JDK method that is done with it on return: {@code System.arraycopy}, {@code Arrays.*},
 *         {@code new String}, a stream's {@code read} and {@code write}, {@code toArray} and the
 *         like
 *     <td>It works. Changes are written back, also if it throws, and need a lock. A call that is
 *         given a range copies only that. Any other copies the whole array, apart from
 *         {@code binarySearch}, {@code setAll} and {@code asList}
 * <tr><td>Your own override of such a method, also through a {@code DataInputStream},
 *         {@code DataOutputStream} or {@code FilterInputStream}
 *     <td>It gets the array itself. The other rows then apply. Behind any other JDK wrapper it gets
 *         a buffer, which it must not keep
 * <tr><td>{@code ByteArrayInputStream}, {@code CharArrayReader}, {@code Inflater},
 *         {@code Deflater}, {@code reflect.Array}, serialization
 *     <td>It works
 * <tr><td>{@code ByteBuffer.wrap}, in code that uses the named packages, if the buffer only goes to
 *         a channel's {@code write}: at once, or in a loop on {@code hasRemaining} that does
 *         nothing else
 *     <td>The channel gets a read-only copy
 * <tr><td>Any other array parameter, such as that of any other {@code wrap}; a JDK method called by
 *         reflection or a method handle; a {@code VarHandle}; the target of
 *         {@code MemorySegment.copy}, or the result of {@code toArray}'s generator; a native method
 *     <td>The call throws. Pass {@code array.clone()}
 * <tr><td>The JDK, as an {@code Object} or from a getter
 *     <td>It can read the array as it is at that moment. An array of objects loads them all
 * </table>
 *
 * <p>A getter loads them for its other callers too, if the array has up to 1,024 elements and can
 * hold no arrays. Read the field itself to load elements one at a time.
 *
 * <p>A load from a shared array throws in a method that has no access to the elements' class and
 * yet passes values on as that class.
 *
 * <table>
 * <tr><th>Before it was shared, the array went to <th>What happens
 * <tr><td>{@code ByteArrayInputStream}, {@code CharArrayReader}, {@code Inflater},
 *         {@code Deflater}, {@code Arrays.stream}, {@code Arrays.asList}
 *     <td>They follow the shared array
 * <tr><td>A buffer or a {@code DatagramPacket}
 *     <td>They throw when they use it
 * <tr><td>A native method (or it came from one), an image's buffer, a memory segment, or another
 *         JDK constructor or setter that may keep it
 *     <td>Sharing throws, and names that call. Share {@code array.clone()}
 * </table>
 */
@NullMarked
package io.oneheap.runtime.arrays;

import org.jspecify.annotations.NullMarked;
