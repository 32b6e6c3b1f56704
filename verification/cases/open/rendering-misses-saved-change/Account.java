package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.HeapException;
import java.io.EOFException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The program that {@code run} starts. */
@JsonPropertyOrder({"owner", "balance", "visits", "points"})
public class Account {
  private String owner = "Ann";
  private int balance;
  private final AtomicInteger visits = new AtomicInteger();
  private final Map<String, Integer> points = new ConcurrentHashMap<>(Map.of("rail", 0));

  public String getOwner() {
    return owner;
  }

  public synchronized int getBalance() {
    return balance;
  }

  public int getVisits() {
    return visits.get();
  }

  public int getPoints() {
    return points.get("rail");
  }

  @Override
  public String toString() {
    return getOwner() + " " + getBalance() + " " + getVisits() + " " + getPoints();
  }

  void add(int part) {
    if (part == 0) {
      synchronized (this) {
        balance++;
      }
    }
    if (part == 1) {
      visits.incrementAndGet();
    }
    if (part == 2) {
      points.merge("rail", 1, Integer::sum);
    }
  }

  static final List<String> PARTS =
      List.of("a synchronized getter", "an atomic", "a concurrent map");

  /** Arguments: the root's name, a port, and "serve" or the ways to read. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Account account = root(args[0], Account::new);
          InetAddress here = InetAddress.getLoopbackAddress();
          int port = Integer.parseInt(args[1]);
          if (args[2].equals("serve")) {
            try (ServerSocket server = new ServerSocket(port, 1, here)) {
              say("listening");
              Socket socket = server.accept();
              socket.setTcpNoDelay(true);
              for (int part;
                  (part = socket.getInputStream().read()) >= 0;
                  socket.getOutputStream().write(1)) {
                account.add(part);
              }
            }
            return;
          }
          ObjectMapper mapper = new ObjectMapper();
          Socket socket = new Socket(here, port);
          socket.setTcpNoDelay(true);
          int[] added = new int[3];
          for (String way : Arrays.copyOfRange(args, 2, args.length)) {
            for (int part = 0; part < 3; part++) {
              int stale = 0;
              for (int round = 0; round < 50; round++) {
                socket.getOutputStream().write(part);
                if (socket.getInputStream().read() != 1) {
                  throw new EOFException();
                } // The other node's call has returned.
                added[part]++;
                try {
                  String text =
                      switch (way) {
                        case "toString" -> account.toString();
                        case "jackson" -> mapper.writeValueAsString(account);
                        default ->
                            account.getOwner()
                                + " "
                                + account.getBalance()
                                + " "
                                + account.getVisits()
                                + " "
                                + account.getPoints();
                      };
                  int shown =
                      Integer.parseInt(text.replaceAll("\\D+", " ").strip().split(" ")[part]);
                  stale += shown == added[part] ? 0 : 1;
                } catch (HeapException | com.fasterxml.jackson.databind.JsonMappingException told) {
                  // An exception is no wrong answer.
                }
                Thread.sleep(10);
              }
              say(way + ", " + PARTS.get(part) + ": " + stale + " of 50 were stale");
              expect(way + " shows the saved change through " + PARTS.get(part), stale == 0);
            }
          }
        });
  }
}
