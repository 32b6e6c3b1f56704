/**
 * Keeps a response's output from the servlet container until the changes before it are saved, and
 * keeps a failed request's threads off the container. It knows nothing of sessions: {@link
 * io.oneheap.spring.output.GatedRequest} is all that it asks of a request. Not for applications.
 */
@NullMarked
package io.oneheap.spring.output;

import org.jspecify.annotations.NullMarked;
