/**
 * What the agent has set up in this JVM, and the means to look inside classes and the JDK. Nothing
 * here knows of a node.
 */
@NullMarked
package io.oneheap.runtime.jvm;

import org.jspecify.annotations.NullMarked;
