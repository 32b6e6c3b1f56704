/** Orders a task's reads and writes after those of the thread that handed it over. */
@NullMarked
package io.oneheap.node.engine.tasks;

import org.jspecify.annotations.NullMarked;
