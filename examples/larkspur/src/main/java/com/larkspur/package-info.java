/**
 * Larkspur Rail's booking job, in plain Java. Start at {@link com.larkspur.BookingService}. Run it
 * with {@code -javaagent:oneheap-agent.jar=packages=com.larkspur}, and every JVM works on the same
 * sessions and seats.
 */
@NullMarked
package com.larkspur;

import org.jspecify.annotations.NullMarked;
