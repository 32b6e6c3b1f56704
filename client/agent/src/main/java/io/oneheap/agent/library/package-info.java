/** Hooks classes that know nothing of the application, and keeps the results between starts. */
@NullMarked
@OutOfLine
package io.oneheap.agent.library;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
