/** Hooks the JDK's own classes, which reach the runtime through a bridge. */
@NullMarked
@OutOfLine
package io.oneheap.agent.jdk;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
