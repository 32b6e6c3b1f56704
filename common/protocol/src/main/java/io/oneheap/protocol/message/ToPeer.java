package io.oneheap.protocol.message;

/**
 * What a stripe's active says to another's. Each feature adds an interface of its own. Messages go
 * one way: an answer comes on the link that the other active has dialled.
 */
public interface ToPeer extends OutcomeMessages {
  CycleMessages cycles();

  MoveMessages.ToPeer moves();
}
