/**
 * The format of ids, values and changes, on the wire and on disk. It is the one definition that
 * both sides use.
 */
@NullMarked
@OutOfLine
package io.oneheap.protocol;

import org.jspecify.annotations.NullMarked;
