# On Jetty, a user who had logged out still got messages

**Found by** an independent, model-run test that followed the manual as a user would.

**How it showed.** A STOMP socket that was set up as in Spring's guide stayed open after the logout, and got the next private message.

**The cause.** Only Tomcat's sockets, and those that Spring Session tracks, were tied to a session.

**The fix.** Each of Spring's handshakes passes its session to `TiedSockets`, which wraps the handler, over SockJS too. That replaces the listener for Spring Session's sockets.

**The cost.** One entry for each logged-in socket, which the node looks at every 250 ms.

**What is left.** On Jetty, a socket that no handler of Spring's serves, such as a `@ServerEndpoint`, stays open. It has no test, and the guide names that limit.

**The test.** `SessionsIT.socketsCloseOnEveryNodeWhenTheirSessionEnds`, whose SockJS endpoint Spring Session no longer tracks. The case on Jetty passed, and was deleted.
