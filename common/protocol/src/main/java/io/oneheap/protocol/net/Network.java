package io.oneheap.protocol.net;

/** Opens connections. */
public interface Network {
  /** Starts to connect and returns at once. Send nothing until the listener hears it opened. */
  Connection dial(Address address, Connection.Listener listener);
}
