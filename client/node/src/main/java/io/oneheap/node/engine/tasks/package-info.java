/** Orders a task's reads and writes after those of the thread that handed it over. */
@NullMarked
@OutOfLine
package io.oneheap.node.engine.tasks;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
