/**
 * Holds a WebSocket's messages back until their senders' changes are saved, on Tomcat, on Jetty and
 * over SockJS. {@link io.oneheap.spring.socket.Requests} is all that it asks of the web sessions.
 * Not for applications.
 */
@NullMarked
package io.oneheap.spring.socket;

import org.jspecify.annotations.NullMarked;
