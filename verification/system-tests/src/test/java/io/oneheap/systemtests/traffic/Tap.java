package io.oneheap.systemtests.traffic;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Stands between a node and the servers, and notes each message that awaits an answer. */
final class Tap implements AutoCloseable {
  private static final Set<String> QUESTIONS = Set.of("acquire", "fetch", "scan", "batch", "call");

  private final Queue<String> questions = new ConcurrentLinkedQueue<>();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final ToStripe recorder =
      (ToStripe)
          Proxy.newProxyInstance(
              ToStripe.class.getClassLoader(),
              new Class<?>[] {ToStripe.class},
              (proxy, method, arguments) -> {
                if (QUESTIONS.contains(method.getName())) {
                  questions.add(method.getName());
                }
                return null;
              });

  private interface Work {
    void run() throws IOException;
  }

  /** Returns the addresses that a node must use instead. */
  String open(String servers) throws IOException {
    StringJoiner addresses = new StringJoiner(",");
    for (Address server : Address.parseAll(servers)) {
      ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
      listeners.add(listener);
      spawn(() -> accept(listener, server));
      addresses.add(server.host() + ":" + listener.getLocalPort());
    }
    return addresses.toString();
  }

  /** Returns the questions since the last call. */
  List<String> takeQuestions() {
    List<String> taken = new ArrayList<>();
    for (String question; (question = questions.poll()) != null; ) {
      taken.add(question);
    }
    return taken;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void accept(ServerSocket listener, Address address) throws IOException {
    while (true) {
      Socket node = listener.accept();
      Socket server = new Socket(address.host(), address.port());
      spawn(() -> server.getInputStream().transferTo(node.getOutputStream()));
      spawn(() -> relay(node, server));
    }
  }

  private void relay(Socket node, Socket server) throws IOException {
    try (node;
        server) {
      DataInputStream in = new DataInputStream(node.getInputStream());
      DataOutputStream out = new DataOutputStream(server.getOutputStream());
      server.setTcpNoDelay(true);
      for (boolean greeted = false; ; greeted = true) {
        byte[] frame = in.readNBytes(in.readInt());
        for (Input messages = new Input(frame); greeted && messages.hasRemaining(); ) {
          ToStripeCodec.read(messages, recorder);
        }
        out.writeInt(frame.length);
        out.write(frame);
      }
    }
  }

  @SuppressWarnings("EmptyCatch")
  private static void spawn(Work work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // The test has ended, or else the node's next call fails it.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
