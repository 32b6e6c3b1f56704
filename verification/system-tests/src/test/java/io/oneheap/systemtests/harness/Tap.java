package io.oneheap.systemtests.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a node and the servers. It notes each message that awaits an answer, and can hold
 * back what the node sends.
 */
public final class Tap implements AutoCloseable {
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

  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile @Nullable String trigger;
  private volatile boolean hasSeenTrigger;

  private interface Work {
    void run() throws IOException;
  }

  /** Returns the addresses that a node must use instead. */
  public String open(String servers) throws IOException {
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
  public List<String> takeQuestions() {
    List<String> taken = new ArrayList<>();
    for (String question; (question = questions.poll()) != null; ) {
      taken.add(question);
    }
    return taken;
  }

  /** Holds back the first frame with this text, and all later ones, until {@link #release}. */
  public void holdFrom(String text) {
    trigger = text;
  }

  public boolean isHolding() {
    return hasSeenTrigger && !released.isDone();
  }

  /** Lets everything pass from now on. */
  public void release() {
    released.complete(null);
  }

  @Override
  public void close() throws IOException {
    release();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void accept(ServerSocket listener, Address address) throws IOException {
    while (true) {
      Socket node = listener.accept();
      spawn(() -> relay(node, address));
    }
  }

  private void relay(Socket node, Address address) throws IOException {
    try (node;
        Socket server = new Socket(address.host(), address.port())) {
      spawn(() -> relayAnswers(server, node));
      DataInputStream in = new DataInputStream(node.getInputStream());
      DataOutputStream out = new DataOutputStream(server.getOutputStream());
      server.setTcpNoDelay(true);
      for (boolean greeted = false; ; greeted = true) {
        byte[] frame = in.readNBytes(in.readInt());
        for (Input messages = new Input(frame); greeted && messages.hasRemaining(); ) {
          ToStripeCodec.read(messages, recorder);
        }
        awaitPassage(frame);
        out.writeInt(frame.length);
        out.write(frame);
      }
    }
  }

  private void awaitPassage(byte[] frame) {
    String text = trigger;
    if (hasSeenTrigger || (text != null && new String(frame, ISO_8859_1).contains(text))) {
      hasSeenTrigger = true;
      released.join();
    }
  }

  private static void relayAnswers(Socket server, Socket node) throws IOException {
    try (node) {
      server.getInputStream().transferTo(node.getOutputStream());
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
                // One end has gone, and the other is told by the close.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
