/** Hooks classes that know nothing of the application, and keeps the results between starts. */
@NullMarked
package io.oneheap.agent.library;

import org.jspecify.annotations.NullMarked;
