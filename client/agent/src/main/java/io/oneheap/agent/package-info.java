/**
 * Rewrites a program's classes as they load, so that their fields, arrays and monitors go through
 * the runtime. Code that cannot be rewritten fails when it is used; it never runs as it was.
 */
@NullMarked
package io.oneheap.agent;

import org.jspecify.annotations.NullMarked;
