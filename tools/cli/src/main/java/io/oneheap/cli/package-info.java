/**
 * The {@code oneheap} command. It exits with 0 on success, 1 on failure and 2 on a wrong command
 * line, and explains each failure on standard error with no stack trace.
 */
@NullMarked
package io.oneheap.cli;

import org.jspecify.annotations.NullMarked;
