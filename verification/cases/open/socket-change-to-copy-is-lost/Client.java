import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionStage;

/**
 * Arguments: the port, the session's cookie, "plain" or "stomp", and a file. It sends the file's
 * text once that exists.
 */
public class Client implements WebSocket.Listener {
  public static void main(String[] args) throws Exception {
    boolean stomp = args[2].equals("stomp");
    WebSocket socket =
        HttpClient.newHttpClient()
            .newWebSocketBuilder()
            .header("Cookie", args[1])
            .buildAsync(URI.create("ws://127.0.0.1:" + args[0] + "/" + args[2]), new Client())
            .get();
    if (stomp) {
      socket.sendText("CONNECT\naccept-version:1.2\n\n\0", true).get();
      Thread.sleep(500);
      socket.sendText("SUBSCRIBE\nid:1\ndestination:/topic/seats\n\n\0", true).get();
      Thread.sleep(500);
    }
    System.out.println("open");
    while (!Files.exists(Path.of(args[3]))) {
      Thread.sleep(50);
    }
    String text = Files.readString(Path.of(args[3])).strip();
    socket.sendText(stomp ? "SEND\ndestination:/add\n\n" + text + "\0" : text, true).get();
    Thread.sleep(60_000);
  }

  public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
    System.out.println(text.toString().replace("\0", ""));
    socket.request(1);
    return null;
  }
}
