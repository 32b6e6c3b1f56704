package io.oneheap.protocol.message;

/**
 * How a node opens its work on a connection.
 *
 * @param view the view whose active the node believes it is calling
 * @param incarnation a random number that the node drew for this join
 * @param joining true until this incarnation has been welcomed once
 * @param connection rises with each check-in of this incarnation; a stripe ignores lower ones
 * @param highestStamp the highest stamp that the node has been shown; a stripe below it is behind
 * @param lastChange the highest of those stamps that belonged to a saved change
 * @param era the last {@linkplain ToNode#era era} that the node was told of, or 0
 * @param name a label for operators, such as a process id and host
 */
public record CheckIn(
    long view,
    long incarnation,
    boolean joining,
    long connection,
    long highestStamp,
    long lastChange,
    long era,
    String name) {}
