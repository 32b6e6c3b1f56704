package io.oneheap.cluster;

/** A server that ends when the process that started it does, however that ends. */
final class TetheredServer {
  /** The server is on the class path only at run time. */
  static final String SERVER_MAIN = "io.oneheap.server.ServerMain";

  private TetheredServer() {}

  public static void main(String[] args) throws ReflectiveOperationException {
    CommandChannel.open();
    Class.forName(SERVER_MAIN).getMethod("main", String[].class).invoke(null, (Object) args);
  }
}
