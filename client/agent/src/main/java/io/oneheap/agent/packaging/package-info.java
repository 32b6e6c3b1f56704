/** What the build does to the agent's jar. None of it is in that jar. */
@NullMarked
package io.oneheap.agent.packaging;

import org.jspecify.annotations.NullMarked;
