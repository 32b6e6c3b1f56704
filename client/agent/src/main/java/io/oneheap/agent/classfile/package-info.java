/** What the passes have in common: facts about class files, and small pieces of bytecode. */
@NullMarked
package io.oneheap.agent.classfile;

import org.jspecify.annotations.NullMarked;
