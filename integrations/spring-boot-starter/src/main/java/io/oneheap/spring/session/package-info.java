/**
 * Web sessions, for the servlet API and as a Spring Session store. A request holds its session's
 * lock from first use, and its changes are saved before its response leaves.
 */
@NullMarked
package io.oneheap.spring.session;

import org.jspecify.annotations.NullMarked;
