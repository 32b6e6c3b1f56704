/** The passes that rewrite a class of the application. Libraries get some of them too. */
@NullMarked
package io.oneheap.agent.application;

import org.jspecify.annotations.NullMarked;
