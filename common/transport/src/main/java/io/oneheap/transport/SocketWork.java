package io.oneheap.transport;

/** Decides which thread reads or writes a socket, and when. */
interface SocketWork {
  /** Whoever sends writes, and the socket's loop reads. */
  SocketWork AT_ONCE =
      new SocketWork() {
        @Override
        public void write(SocketConnection connection, Runnable write) {
          write.run();
        }

        @Override
        public boolean takesRead(SocketConnection connection, ReadAhead read) {
          return false;
        }
      };

  void write(SocketConnection connection, Runnable write);

  /** Returns whether it has begun this read, and will finish it. If not, the loop reads now. */
  boolean takesRead(SocketConnection connection, ReadAhead read);
}
