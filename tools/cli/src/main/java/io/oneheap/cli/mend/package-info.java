/**
 * Finds one entry, and changes it. This is the only code of the command that uses a node's classes,
 * so it needs the agent's jar on the class path.
 */
@NullMarked
package io.oneheap.cli.mend;

import org.jspecify.annotations.NullMarked;
