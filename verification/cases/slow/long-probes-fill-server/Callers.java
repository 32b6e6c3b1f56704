import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * PORT COUNT BYTES: so many callers each begin a request with one header of this length, and never
 * end it.
 */
public class Callers {
  public static void main(String[] args) throws Exception {
    byte[] request =
        ("GET /live HTTP/1.1\r\nCookie: " + "a".repeat(Integer.parseInt(args[2]))).getBytes();
    List<Socket> open = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      try {
        Socket socket = new Socket("127.0.0.1", Integer.parseInt(args[0]));
        open.add(socket);
        socket.getOutputStream().write(request);
      } catch (IOException refused) {
        // That is a right answer.
      }
    }
    System.out.println(open.size() + " callers have sent " + request.length + " bytes each");
    Thread.sleep(8000);
  }
}
