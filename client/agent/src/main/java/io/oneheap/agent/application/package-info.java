/** The passes that rewrite a class of the application. Libraries get some of them too. */
@NullMarked
@OutOfLine
package io.oneheap.agent.application;

import io.oneheap.protocol.OutOfLine;
import org.jspecify.annotations.NullMarked;
