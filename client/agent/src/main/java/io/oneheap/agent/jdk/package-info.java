/** Hooks the JDK's own classes, which reach the runtime through a bridge. */
@NullMarked
package io.oneheap.agent.jdk;

import org.jspecify.annotations.NullMarked;
