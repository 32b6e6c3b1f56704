/** What the passes have in common: facts about class files, and small pieces of bytecode. */
@NullMarked
@OutOfLine
package io.oneheap.agent.classfile;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
